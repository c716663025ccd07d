# twins-5: A member of a new group with other `[limits]` panics with "more than f replicas are faulty"

**Status.** Open. No fix has been tried. [other_limits_panic.py](../known-bugs/twins/other_limits_panic.py) is expected to fail.

**Found by** a model, as the tester "twins". This is its report; the cause comes from reading the code of that time.

- **Kind:** crash, of the misconfigured member only (minor). **Promise:** C20; docs/operations.md, Divergence, names other `[limits]` as a usual cause of the phase `diverged`.
- **Steps:** start a new group of 4, in which the cluster file of 0.3 has `max_call_depth = 16`. Send one request.
- **Expected:** 0.3 halts as `diverged`, or exits with an error about its cluster file.
- **Got:** it panics: "more than f replicas are faulty: the certified block ... does not descend from the committed ...". After a restart (1 run) it stays `catching_up` at height 0 and keeps closing its connections; nothing names the limits.
- **Runs:** 3 of 4 single attempts; the script makes up to 6. **Control** (exact copy of the file): 3 of 3 pass.
- **Cause:** the genesis digest covers the limits (crates/ssc-execution/src/executor.rs:36), but neither the hello nor the `HistoryTip` check compares it, so block 1 reaches the `panic!` at crates/ssc-consensus/src/consensus/certification.rs:281.
-
