# operations-5: `ssc cluster recover` did not find members at their new addresses

**Found by** a model, as the tester "operations".

**Symptom.** All members of a group had moved. With the original cluster file, `ssc cluster recover` reported them as unavailable.

**Cause.** It asked other groups for the registry only if the file lacked the group.

**Fix.** It always fetches the registry first.

**Test.** `recover_finds_moved_members_through_another_group` in `ssc-cli` failed before.

**Cost.** None.
