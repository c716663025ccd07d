# merges-3: A rename in the same upgrade hides a reused alias

**Found by** a model, as the tester "merges". The fix of [shapes-5](shapes-5-reused-alias-changes-variant.md) missed it.

**Symptom.** An upgrade reused an alias, and also renamed its variant or the enclosing field. It was accepted. A stored 100 read as 0, and timers ran with
another variant.

**Cause.** The search skipped a field that the new round trip has under another name, and a variant whose name the new module changes.

**Fix.** Both yield candidates, which the modules confirm as in [merges-1](merges-1-rollback-refused-as-reused-alias.md).

**Test.** `rename_in_the_same_upgrade_does_not_hide_a_reused_alias`.

**Cost.** A field that the old round trip changes and the new one lacks is compared with each new field.
