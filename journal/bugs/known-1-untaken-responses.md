# known-1: untaken responses fill the disks

**Found by** a model, as the tester "known".

**Symptom.** One invocation sent 700 calls with replies of 1 MB and slept. Its group halted in `disk_full`.

**Cause.** `deliver_response` stored each response without a check.

**Fix.** A response that does not fit becomes `Failed` with `has_committed`. Waiting cannot help, because the caller may await all of them. See [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check).

**Test.** `untaken_responses_beyond_the_disks_fail_after_their_commit` in `ssc-execution`.

**Cost.** The values beyond 4/5 of the free space are lost.
