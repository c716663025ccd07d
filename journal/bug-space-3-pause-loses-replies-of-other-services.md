# space-3: A pause in one group destroys over half of the replies between services that were never paused (regression)

**Status.** Open. No fix has been tried. [pause_loses_replies_of_other_services.py](../known-bugs/space/pause_loses_replies_of_other_services.py) is expected to fail.

**Found by** a model, as the tester "space". This is its report; the cause comes from reading the code of that time.

- **Kind:** lost replies, without a fault. **Promises:** no halt and no dropped call ("Only where waiting cannot help may a large reply become `Failed`").
  docs/disks.md says that waiting cannot help if both groups lack space, which is false here.
- **Steps:** Store 270 MB in both groups. Pause three services of group 1, and send them 72 MB from group 0. Other services of group 1 send
  group 0 up to 640 calls of 200 kB, with replies of 600 kB. Resume after 33 s.
- **Expected:** The calls wait or are refused, and every accepted one gets its reply after the resume.
- **Got:** 239 of 432, and 221 of 416, get `Failed` with `has_committed`.
- **Runs:** 2 of 2. Replies of 200 kB pass. **Control** (6 MB to a paused service): 640 of 640 replies. **version 2:** 640 of 640.
- **Cause:** `disk_space/calls.rs:detect_stream_deadlock` takes any mutual deferral for a deadlock. Group 1 defers because of its pause, so running
  the queued calls in group 0 cannot advance the stream. Since fa59cc7, the whole queue runs, and `limit_response` replaces what does not fit.
