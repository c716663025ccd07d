# space-3: A pause in one group destroys over half of the replies between services that were never paused

**Found by** a model, as the tester "space".

**Symptom.** During a pause, 239 of 432 calls between other services got `Failed` with `has_committed`.

**Cause.** Two groups that both deferred messages assumed a deadlock, ran their queued calls and replaced the replies that did not fit.

**Fix.** Calls no longer stop a stream, so that deadlock cannot occur and its detection is gone. See [declined calls](../full-disks.md#declined-calls), also for the cost.

**Test.** `pause_costs_other_services_no_reply` in `ssc-execution`.
