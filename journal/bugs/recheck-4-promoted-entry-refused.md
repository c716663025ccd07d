# recheck-4: a conversion that moves a map entry into a field is refused

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "recheck". The fix of [shapes-2](shapes-2-converted-keys-collide.md) introduced it.

**Cause.** The map has fewer entries after the round trip, as after a merge of two keys.

**Fixed part.** It also aborted suspended invocations; see [recheck-5](recheck-5-rebuild-aborts-invocation.md).

**Why it stays.** No fix of the refusal was built. It loses nothing, and without the check an upgrade merges keys silently.
