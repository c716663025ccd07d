# rollout-4: an undo resets a field that was written under its alias

**Found by** a model, as the tester "rollout".

**Symptom.** Orders of 200 and 300 read as 0.

**Cause.** Formats come from `Deserialize`, so the fix of deploy-10 missed a name of `rename(serialize)`.

**Fix.** The removal of an alias that seems unused scans the values, and is refused if one has that name.

**Test.** `alias_that_a_serializer_has_written_cannot_be_removed`.

**Cost.** Up to 40 million more fuel for such an upgrade.

**Status.** Open. It remains for a value beyond that fuel, and for one that a suspended invocation writes later. Refusing an
incomplete scan would restore deploy-10.
