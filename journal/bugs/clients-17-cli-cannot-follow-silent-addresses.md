# clients-17: With the first cluster file, the CLI cannot reach a group whose old addresses are silent

**Found by** a model, as the tester "clients".

**Symptom.** With the first cluster file, `ssc query` gave up after 5 s when the old addresses of a group were silent.

**Cause.** The client asked another group for records only after a dial had failed, which also takes 5 s.

**Fix.** It asks as long as an operation waits and no member has answered its dial for 0.5 s.

**Test.** `other_groups_are_asked_for_the_addresses_of_a_silent_or_foreign_group` in `ssc-client/tests/recovery.rs`.

**Cost.** A first connection that takes over 0.5 s causes a few probes. No attempt failed.
