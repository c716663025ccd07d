# operations-2: An interrupted and repeated `ssc node init` exits with 0 and creates no safety record

**Status.** Open. No fix has been tried. [interrupted_node_init.py](../known-bugs/operations/interrupted_node_init.py) is expected to fail.

**Found by** a model, as the tester "operations". This is its report; the cause comes from reading the code of that time.

- Kind: hang. Promise: O35.
- Steps: kill `ssc node init` between the creation of the version marker and the write of the safety record (5 of the 14 sync calls of `init --inventory`), and repeat it, on 2 of 4 hosts. Start the replicas.
- Expected: the repetition finishes the initialization.
- Got: "kept the content of ...", exit 0, and the permit is deleted, so `init` can never run again. The replicas stay `recovering`, and with f + 1 of them the new group does not start by itself. The same with `--inventory`.
- Runs: 3 of 3, and 5 of 5 kill points in that window with `--inventory`. Control: 2 of 2 pass.
- Cause: crates/ssc-cluster/src/host_directory.rs:172 takes any entry of the data directory for a finished initialization, but `open_data_directory` (line 236) creates files before `Replica::initialize`.
