# gimlet-1: On slow disks, a heavy client displaces a light one

**Found by** a model that tested the changes to [admission](../overload.md).

- **Symptom:** with disks of 3 MB/s and 600 writes of 7 KB per second from one gateway, a fifth of the 20 updates per second of another gateway were refused. The build before those changes
  refused none in most runs of the tester, and a fifth too in two later runs on a busier machine.
- **Causes:** a window lasts for a second there. Over 64 queued requests of any flow ended the longer wait for all flows, so the light one expired before the batch in which it would have been first.
  And an overloaded queue shrank with the window, to less than the light flow sends in a second. With only the first cause fixed, 28 to 33% were still refused.
- **Fix:** the utilization of the members tells slow disks from saturated cores, instead of the length of the queue. On slow disks, the queue keeps its size. At any speed, a flow that fits its share of the next batch does not expire.
- **Tests:** `slow_disks_keep_a_deep_queue_only_while_the_cores_are_not_saturated` and `light_flow_does_not_expire_behind_the_batches_of_a_heavy_one`. The tester's script refused none of about 590 updates in three runs, and in one with 5 MB/s.
- **Cost:** the heavy client waits for 5.5 s instead of 1.5 s at the median, and about a fifth of its requests reach the gateway's timeout instead of being refused. A tenth of the queue lowered that to 2 to 5%, but refused 7 to 9% of the light updates.
