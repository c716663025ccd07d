# access-6: the replacement of an owner key silently revokes all workers

**Found by** a model, as the tester "access".

**Symptom.** After the documented replacement of an owner, external calls were no longer sent.

**Cause.** A worker, like a controller, is valid only while its grantor owns the namespace. The manual named only controllers.

**Fix.** The rule stays, because a leaked owner key must leave no worker behind that can forge results. The procedure names workers, and `ssc registry set-namespace` warns
when it removes an owner, also with `--dry-run` and `--propose`. Adding that key again revives its grants.

**Test.** `every_command_works_after_a_shrink_a_growth_and_a_resize` checks the warning.

**Cost.** None. `ssc service describe` still omits lapsed grants, because clients of version 4 decode its reply.
