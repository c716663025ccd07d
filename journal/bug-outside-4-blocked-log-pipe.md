# outside-4: A full pipe on standard error hangs a replica, and SIGTERM does not end it

**Status.** Open. No fix has been tried. [blocked_log_pipe.py](../known-bugs/outside/blocked_log_pipe.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: hang. Promise: O24 (exit within 2 s of SIGTERM), C4.  After etcd-io/etcd#22326.
- Steps: the reader of the log of 0.1 stalls with a full pipe. Kill 0.3, which makes 0.1 log one line. Send SIGTERM to 0.1.
- Expected: the group serves with 1 of 4 down; 0.1 exits.
- Got: 0.1 is unreachable and the group has no quorum. 0.1 still runs 20 s after SIGTERM. 3 of 3.
- Control: with an empty pipe the update commits and 0.1 exits.
- Cause: the event loop writes its log synchronously (crates/ssc-node/src/monitoring/logging.rs:31), and the signal thread
  logs before it wakes the loop (crates/ssc-node/src/node.rs:62), without a deadline.
