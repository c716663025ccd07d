# lead-21: a stopped group that gets only deferred calls never becomes unavailable

**Found by** a model, by reading.

**Symptom.** Calls to it were accepted until the credits ended, instead of being refused with `GroupUnavailable` after 3 s.

**Cause.** Only an unacknowledged message starts the timeout, and a deferred call is in no message.

**Fix.** A group that defers a call sends a `Heartbeat` if that stream has no unacknowledged message.

**Test.** `stopped_group_becomes_unavailable_if_all_its_calls_are_deferred` in `ssc-execution`.

**Cost.** One message of 2 bytes per acknowledgement while calls are being deferred, and an appended variant of `DeferralMessage`.
