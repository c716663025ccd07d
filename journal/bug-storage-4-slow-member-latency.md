# storage-4: One slow disk slows the whole group if it is the leader's, and that leader stays for 37 s or more

**Status.** Open. No fix has been tried. [slow_member_latency.py](../known-bugs/storage/slow_member_latency.py) is expected to fail.

**Found by** a model, as the tester "storage". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise. **Promises:** C17 ("f slow disks only make their own replicas lag"), C2.
- **Steps:** all syncs take 2 ms. Overwrite at 10 MB/s, and send 20 small updates per second to another service. Slow the leader's disk to 20 MB/s.
- **Expected:** the three fast members form the quorum, or the leader is replaced after 3 s.
- **Got:** while it led, small updates took a median of 1 to 3 s and up to 7.8 s, against about 10 ms. Write throughput about halved.
- **Runs:** 3 of 3; the leader stayed for the whole minute in two, and for about 37 s in one. With instant syncs, the leader stayed for 60 s in one run and was replaced within 10 s in another.
  **Control** (fast disks): passes, 2 of 2. With `--follower`: passes, 2 of 2.
- **Cause:** a certificate needs the leader's own header (ssc-consensus/src/coordinator.rs:259), so the leader's write throttle
  (ssc-replica/src/replica/throttling.rs:26) paces the group. The resignation measures only rounds of the event loop
  (replica/balancing.rs:87), and slow log writes leave that loop (ssc-node/src/lanes.rs:144). The followers' test
  (leader_monitor.rs:112-121) did not fire; I did not establish why.
