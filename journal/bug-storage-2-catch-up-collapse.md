# storage-2: A member that was down for 8 s never catches up, because its repeated fetches fill its link

**Status.** Open. No fix has been tried. [catch_up_collapse.py](../known-bugs/storage/catch_up_collapse.py) is expected to fail.

**Found by** a model, as the tester "storage". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang of one member; the group has no margin while the load lasts. **Promises:** C7, B7.
- **Steps:** overwrite 40 MB at 2 MB/s. Limit the inbound link of a follower to 7 MB/s; it keeps serving. Kill it, and restart it after 8 s.
- **Expected:** it fetches the missed 16 MB over the 5 MB/s that are spare, and serves.
- **Got:** still `catching_up` after 180 s. It received 1,220 to 1,260 MB while the clients wrote 330 to 360 MB. The status names no rates.
- **Runs:** 2 of 2. With other rates (link/writes in MB/s): 5/2 failed 2 of 2, 8/2 and 12.5/4 failed 1 of 1 each, and 12.5/2.5 caught up
  within 30 s after receiving 329 MB. **Control** (limit removed at the restart): passes, 1 of 1.
- **Cause:** each of up to 64 blocks is requested again after 150 ms times its attempt count, whether or not the answer is still queued
  (ssc-replica/src/block_window.rs:14,160). Peers send each copy in full (replica/fetching.rs:163) with high priority (message.rs:97).
  The queues then exceed the timeout for good. A proposal that overtakes its batch causes further copies (replica/ordering.rs:110).
