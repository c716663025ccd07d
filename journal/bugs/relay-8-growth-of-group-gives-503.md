# relay-8: The growth of a healthy group gives HTTP clients status 503 for 0.3 s

**Found by** a model, as the tester "relay".

**Symptom.** About 18 requests of 50 per second failed during `ssc cluster resize 0 7`.

**Cause.** The members decline requests until a quorum is in the new epoch, and only an upgrade suspended `fail_fast`.

**Fix.** Every handover that a connected member reports suspends it.

**Test.** `handover_suspends_fail_fast_until_the_group_has_replied`.

**Cost.** For 3 s after the first reply of a new epoch, and at most 10 s, requests wait in an overload instead of failing.
