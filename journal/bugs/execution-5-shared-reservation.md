# execution-5: a call loses its reserved credit to a concurrent one

**Found by** a model, as the tester "execution".

**Symptom.** 4 of 8 loops of one invocation got `NoCredit` right after their wait had succeeded.

**Cause.** A new call saw the reservation as available credit, skipped its wait and took it. The SDK did not wait again after a refusal.

**Fix.** A call with `with_credit_timeout_ms` is refused for lack of credit only after its deadline: any earlier refusal leads to another wait. While one call of the invocation waits, later ones wait too, so none starves.

**Test.** `concurrent_calls_that_wait_for_credit_all_run`.

**Cost.** A call can suspend once more. A deployed module keeps the bug until it is rebuilt.
