# relay-14: Updates that await delay the resend of quick requests after a paused member

**Found by** a model, as the tester "relay".

**Symptom.** If a sixth of the requests of a gateway awaited for 2 s, its quick queries took up to 3.5 s while a member was paused.

**Cause.** The timeout of every attempt came from the mean and the deviation of all latencies of the group.

**Fix.** A member that delivers no reply times out after 4 times the median latency of the reads, or of the updates, if that is shorter. A member that
delivers other replies keeps the old timeout. Replacing the mean everywhere was rejected without a run: each awaiting update would be resent several
times to a working group.

**Test.** `updates_that_await_do_not_delay_the_resend_after_a_silent_member`. In the script, the slowest of 5,419 queries takes 284 ms.

**Cost.** An awaiting update that is the last request at its member gets a copy, as it did when awaits were rare. If most updates await, quick updates
keep the long timeout; reads do not.
