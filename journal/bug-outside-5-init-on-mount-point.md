# outside-5: `lost+found` makes `ssc node init` skip the safety record, and the new group never serves

**Status.** Open. No fix has been tried. [init_on_mount_point.py](../known-bugs/outside/init_on_mount_point.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: hang. Promise: O37, and docs/deployment.md, Initialization ("The replicas vote at once").  After etcd-io/etcd#2571.
- Steps: each data directory holds only `lost+found`, as the root of a new ext4 volume does. Run `node init` and `node run`.
- Expected: the group serves.
- Got: init exits with 0 ("kept the content") and deletes its permit. All 4 replicas stay in `recovering`, and a repeated init
  is refused. 3 of 3.
- Control: with empty directories the group serves.
- Cause: `has_entries` counts any entry (crates/ssc-cluster/src/host_directory.rs:172), although restoration.rs:28 exempts
  `lost+found`. Find 2 of the tester "operations" has the same symptom, from another trigger.
