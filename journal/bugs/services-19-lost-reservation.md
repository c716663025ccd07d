# services-19: a reservation ends before its call is polled

**Found by** a model, as the tester "services".

**Symptom.** 8 of 24 calls in `buffer_unordered` got `NoCredit` within a second.

**Cause.** A reservation ends with the next transaction, also if that does not poll the wait.

**Fix.** That of [execution-5](execution-5-shared-reservation.md): the call waits again.

**Test.** The same.

**Cost.** Such a call loses its position among the waiters.
