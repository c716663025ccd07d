# tools-8: The documented replay on a healthy host fails for a group that a growth has added

**Status.** Open. No fix has been tried. [replay_needs_history_of_replica.py](../known-bugs/tools/replay_needs_history_of_replica.py) is expected to fail.

**Found by** a model, as the tester "tools". This is its report; the cause comes from reading the code of that time.

- **Kind:** broken promise (rank 3). **Promise:** O29.
- **Steps:** Grow to two groups. Run step 2 of "Divergence" for a copy of 1.3 on the host of 1.0.
- **Expected:** It writes the trace. **Got:** "the cluster has no replica 1.3".
- **Runs:** 2 of 2. **Control** (two groups from the start): passes.
- **Cause:** `ssc-node/src/replay.rs:106-111` reads only `cluster.toml.history`, which hosts lack, and the history of the named replica's key.
