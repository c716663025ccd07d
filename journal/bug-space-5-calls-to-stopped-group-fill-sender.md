# space-5: Calls to a group without quorum take all space for growth in the healthy sender

**Status.** Open. No fix has been tried. [calls_to_stopped_group_fill_sender.py](../known-bugs/space/calls_to_stopped_group_fill_sender.py) is expected to fail.

**Found by** a model, as the tester "space". This is its report; the cause comes from reading the code of that time.

- **Kind:** refused writes in a healthy group. **Promises:** B5, P5; docs/disks.md ("another group's outage leaves room for other work").
- **Steps:** Store 250 MB in group 0, and kill group 1. Before calls are refused, a service sends a burst of calls of 100 kB to eight services of group 1.
- **Expected:** Calls beyond a share are refused at the sender, and other services of group 0 can write.
- **Got:** 160 MB are accepted. 15 s later, another service's row of 10 bytes fails with `StorageFull`. By the code, that lasts for the outage.
- **Runs:** 2 of 2. **Control** (no outage): passes. **version 2:** has it too.
- **Cause:** As in find 1: outgoing calls are checked only against `DiskLevel::Reserve`. `has_stream_space` applies to responses and moves alone.
