# tools-7: `ssc cluster recover` ignored the streams with an added group

**Found by** a model, as the tester "tools".

**Symptom.** `ssc cluster recover` printed "All streams of the group continue" although the streams with an added group were broken.

**Cause.** It verified the streams with the groups of the stored registry, which lacked that group.

**Fix.** The command fetches the registry first, and verifies the streams with all groups that it knows after the restart.

**Test.** `dealt_groups_are_added` in `ssc-cli` now recovers a group while the added one is down. With the stored registry it fails, because
the report omits that group.

**Cost.** None.
