# rollout-8: a rebuild after a migration restores migrate-2

**Found by** a model, as the tester "rollout".

**Symptom.** The invocation failed after its debit with "unknown field `channel`".

**Cause.** The exemption of migrate-2 ended with the next deployment.

**Fix.** The module that was deployed at the migration is the baseline. A transaction of an invocation that was older than that
module fails only if the baseline would have lost nothing.

**Test.** `migration::live::version_2_features::later_upgrade_aborts_a_migrated_invocation_only_for_a_new_loss`.

**Cost.** Such a transaction is checked against two modules. If the baseline fails the check or has been deleted, it commits
unchecked, as in version 2.

**Failed attempt.** An exemption from every later module left those invocations unchecked, and had no test.
