# outside-10: After its executable is installed again, `ssc node run` cannot start the replicas of a new group

**Status.** Open. No fix has been tried. [replaced_executable_blocks_growth.py](../known-bugs/outside/replaced_executable_blocks_growth.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: hang. Promise: O16, O38.  After paritytech/polkadot#6956.
- Steps: replace `ssc` by a rename, here with identical bytes, while the supervisor runs. Then grow the cluster.
- Expected: the supervisor starts the new replica.
- Got: "replica 1.0 cannot start: No such file or directory" at every attempt. The group is in the registry, and
  `cluster grow` fails at its timeout. 3 of 3.
- Control: with the executable unchanged the growth succeeds.
- Cause: crates/ssc-cluster/src/supervisor.rs:106 calls `current_exe()` for each new replica, and Linux then returns "PATH (deleted)".
