# access-2: a service calls `#[http]` methods past their hook

**Found by** a model, as the tester "access".

**Symptom.** A service of another namespace called `__http_query` and `__http_update`. It read and overwrote a page that the hook protects with a
token. It could read `__schema` too.

**Cause.** A call to a reserved name that is no lifecycle instruction went on to the module, and no hook runs for a call.

**Fix.** `Instruction::parse_call` is the list of the reserved methods that a call reaches. `start_call` rejects every other name with `__` as
`NoSuchMethod`. That is in execution, so it covers deployed modules, one-way calls and tail calls.

**Test.** `call_reaches_no_reserved_method_of_a_module` got the reply of `__http_query` before.

**Cost.** A service that called one of these methods now gets a rejection. A group that still runs version 4 has the hole.

**Rejected.** Running the hook for these calls would give it a kind of caller that deployed hooks have never seen, and the calls would still escape
`max_http_update_rate`.
