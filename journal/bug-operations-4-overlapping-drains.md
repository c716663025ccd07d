# operations-4: Overlapping `ssc node drain` commands succeed for two members of a group of 4

**Status.** Open. No fix has been tried. [overlapping_drains.py](../known-bugs/operations/overlapping_drains.py) is expected to fail.

**Found by** a model, as the tester "operations". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (loss of quorum). Promises: O24 ("Concurrent drains are safe"), O23.
- Steps: start `ssc node drain` twice on each host at the same time (two operators, or a retry that overlaps its first attempt). Stop the replicas whose command exited with 0.
- Expected: it succeeds for at most one member.
- Got: two members are reported as "drained" with exit 0; one of them is usually `serving` again. After their SIGTERM the group has no quorum.
- Runs: 4 of 4, in round 2 to 22. Control (one command per host, 120 s): 1 of 1 passes.
- Cause: crates/ssc-cli/src/drain.rs:95. A command whose second check fails sends `SetDraining(false)`, which also cancels the drain that another command for the same replica has already confirmed. The drain is one flag without an owner, so the drain of another member then passes. The loop at line 71 sets the flag again without a check.
- Relation to known bugs: journal item 30 is about the replicas' own check for operator keys (report interval). This is the CLI path with the host's keys, which is safe with one command per host.
