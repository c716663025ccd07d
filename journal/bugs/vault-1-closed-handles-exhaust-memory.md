# vault-1: dropping a handle takes memory for all earlier ones

**Found by** a model, as the tester "vault".

**Symptom.** An invocation with a timeout on each batch of calls failed at the memory limit after a million handles.

**Cause.** The first fix of [outside-3](outside-3-dropped-join-exhausts-fuel.md) indexed a table by handle. The host never reuses one.

**Fix.** The closed handles of a transaction are a list, which is sorted once.

**Test.** `dropping_a_handle_costs_no_more_after_a_million_others`.

**Cost.** None.
