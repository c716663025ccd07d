# merges-5: After a migration, the rebuild of an unchanged service is refused

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and the scan decides by the stored bytes alone (`first_declared_module_must_read_every_member_of_every_value_and_argument`).

**Found by** a model, as the tester "merges". The fix of [shapes-2](shapes-2-converted-keys-collide.md) caused it.

**Symptom.** A module with the SDK of version 2 already read the stored map `{Bonus: 1, Promotion: 2}` as one entry. Its rebuild was refused for that merge.

**Cause.** Such a module returns no round trip, so the group attributed each merge to the new module.

**Fix.** Both modules count their losses for the value, and for a copy with reversed entries. If the old count depends on the order, the old module already merges
keys. The value passes if the new module also has the same two counts.

**Test.** `keys_may_stay_equal_after_a_module_of_version_2_has_merged_them`.

**Cost.** Five more decodings of a page that would otherwise be refused.

**Open.** In the remaining cases, the loss count of version 2 is the same for a merged and for a renamed key, in either order. Accepting equal counts would
therefore accept a new merge, so the group refuses. It also refuses a pending argument, for which version 2 has no loss count. The refusal loses nothing.
