# terminal-4: a read with `--delegation` and without a key is anonymous

**Found by** a model, as the tester "terminal".

**Symptom.** Without `--key` and `developer.key`, `ssc query --delegation FILE` printed the reply for `Anonymous` and exited with 0.

**Cause.** Queries and subscriptions are anonymous if no key is found, and that rule ignored the delegation.

**Fix.** `RequestArguments::find_key` requires a key whenever a delegation is named.

**Test.** `read_with_a_delegation_and_without_a_key_is_refused` fails without the fix.

**Cost.** Such a command needs `--key` or `--anonymous`.
