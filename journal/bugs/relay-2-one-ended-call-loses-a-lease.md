# relay-2: After a pause of one member, a worker loses a whole lease

**Found by** a model, as the tester "relay". The receipts of the fix of waits-3 had caused it.

**Symptom.** A worker repeated its `Lease` at another member, and got `OutcomeWithheld`. Its charges stayed leased until they failed as possibly sent, although the server never got them.

**Cause.** The receipt restored the reply only if all its calls were open, and an unrelated call with a timeout of 200 ms had ended.

**Fix.** The repeated reply has the calls that are still open.

**Test.** `repeated_lease_gets_its_open_calls_after_others_have_ended`. The test of waits-3 now expects an empty list instead of `OutcomeWithheld` once its only call has ended.
