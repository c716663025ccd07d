# caliper-6: a restored cluster reports sent external calls as refused

**Found by** a model, as the tester "caliper".

**Symptom.** Ten timers of a backup each posted ten payouts, and the old cluster sent all. In the restored cluster they ran at once and exceeded `max_service_timer_count`. Half of the payouts got `Refused`, which claims that they were not sent.

**Cause.** The [lineage](courier-3-restored-call-rejected.md) covered only rejections.

**Fix.** If work without the lineage of its cluster exceeds the limit on timers or waits, its external call gets a handle whose result is already `Failed`. Accepting the call instead would remove the bound on memory.

**Test.** `call_of_the_backup_beyond_the_limit_of_timers_fails_instead_of_being_refused`.

**Cost.** Such work, which includes each run of a recurring timer of the backup, can no longer tell that a call at those limits was not sent.

**Limit.** A call is still `Refused` for its own size, endpoint name or timeout, and if its invocation has `max_handle_count` handles, since a failure needs a handle too.
An invocation that makes more calls after the restore than before can reach that limit only there.
