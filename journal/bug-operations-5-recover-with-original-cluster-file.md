# operations-5: `ssc cluster recover` reports all members as unavailable with a cluster file that `ssc status` can use

**Status.** Open. No fix has been tried. [recover_with_original_cluster_file.py](../known-bugs/operations/recover_with_original_cluster_file.py) is expected to fail.

**Found by** a model, as the tester "operations". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor). Promises: O27; docs/registry.md, "a cluster file stays usable while one of its addresses, in any group, leads to a running replica".
- Steps: 2 groups; all members of group 0 have been moved or replaced over time; two lose their disks. An operator whose machine has only the original `cluster.toml` runs `recover`.
- Expected: it follows the registry through group 1, as `status` and `query` do.
- Got: exit 1, "0.0 0.1 0.2 0.3 are unavailable; start them with their keys and, if their disk is lost, with an empty data directory", while all four run.
- Runs: 3 of 3. Control (one member keeps its address): 2 of 2 pass.
- Cause: crates/ssc-cli/src/group_status.rs:14 and recover.rs:87 fetch the registry from other groups only if the group is missing from the file.
