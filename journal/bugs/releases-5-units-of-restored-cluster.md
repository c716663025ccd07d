# releases-5: the units of a restored cluster are on the wrong hosts

**Found by** a model, as the tester "releases".

**Symptom.** After the restore of a backup with a retired group, `ssc cluster units inventory.toml` left a group without a quorum.

**Cause.** The command computed the placement again from the inventory, which does not say which groups are retired. It was also wrong after a growth or a replacement.

**Options.**

| Option | Result |
|---|---|
| A warning that names `--grown` | The first fix. The command without that option stayed wrong |
| Place the retired groups too | Whole hosts would stay empty, and a growth would still differ |
| Default to `cluster/cluster.toml` | After a restore, that is often the file of the old cluster |
| Always read the registry | Chosen |

**Fix.** The command no longer computes a placement. It needs the cluster file in `--registry` or `SSC_CLUSTER`, and refuses without one. `--grown` is an alias.

**Test.** `a_shrunk_cluster_grows_rebalances_and_is_restored` and `every_command_works_after_a_shrink_a_growth_and_a_resize`.

**Cost.** One more argument, and no units before `ssc cluster init` has ended.
