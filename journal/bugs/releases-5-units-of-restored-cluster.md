# releases-5: the units of a restored cluster are on the wrong hosts

**Found by** a model, as the tester "releases".

**Symptom.** After the restore of a backup with a retired group, `ssc cluster units inventory.toml` left a group without a quorum.

**Cause.** The restore places only the groups that are not retired, and the inventory does not say which those are. The restore procedure did not name `--grown`, which reads the real placement.

**Fix.** The procedure passes the new cluster file, and `ssc cluster init` and `deal` say so if the backup has a retired group. The command without it still cannot know.
Placing the retired groups too would make the inventory sufficient, but would leave whole hosts empty and need room for replicas that do not exist.

**Test.** `a_shrunk_cluster_grows_rebalances_and_is_restored` and `every_command_works_after_a_shrink_a_growth_and_a_resize`.

**Cost.** None.
