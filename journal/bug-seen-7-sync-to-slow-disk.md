# seen-7: A wiped member with a slow disk falls further behind, and the status names no rates

**Status.** Open. No fix has been tried. [sync_to_slow_disk.py](../known-bugs/repro/sync_to_slow_disk.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang. **Promises:** B7. C7 excludes such a disk, but says that `ssc status` then names both rates.
- **Steps:** Overwrite 60 MB of rows at 3 MB/s. Wipe a member whose disk writes 10 MB/s.
- **Expected:** It serves again. **Got:** At this size the state sync itself ends after about 12 s. The member then stays `catching_up`, and its lag
  grows from 342 to 1,175 blocks in 75 s. The status says only "is catching up". The endless phase `syncing` of the 700 MB run is not reproduced.
- **Cause:** Executing the blocks writes about 6 times the overwritten bytes. Only a state sync reports `insufficient_rates`.
