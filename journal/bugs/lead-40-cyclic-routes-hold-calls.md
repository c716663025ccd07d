# lead-40: calls wait for ever after a rollback has made the routes of their callee cyclic

**Found by** a model, by reading. It is reproduced on in-process groups only.

**Symptom.** The destination of a finished move was rolled back, so the service was in neither group. Calls to it were never rejected, and
their callers stayed suspended.

**Cause.** Each group forwarded the calls to the other, got a redirect, and started a refresh. Each refresh held the fence of the other, so nothing reached the limit of 64 hops.

**Fix.** A refresh that repeats its fence also sends a probe, which no hold stops and no host answers. After 64 hops it is answered. The refresh then ends,
and its forwarded calls are rejected with `NoSuchService`. Letting the fence itself pass was rejected, because it would overtake held calls without a cycle too.

**Test.** `calls_end_if_a_rollback_has_made_the_routes_of_their_callee_cyclic` in `ssc-execution` fails without the probe.

**Cost.** One more message per repeated fence. Such a call waits 5 s in each refresh on its path. No encoding changes: a probe is a fence whose hop count starts at 128.
