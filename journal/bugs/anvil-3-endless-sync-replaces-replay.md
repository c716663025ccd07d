# anvil-3: A returning member gives up a replay of 15 s for a sync that never ends

**Found by** a model, as the tester "anvil", in the fix of pressure-1. No release has it.

- **Symptom:** timers overwrote 8 MB/s over links of 50 Mbit/s. After an absence of 25 s, the member still synced 60 s later.
- **Cause:** the choice assumed 100 MB/s. Blocks can be far smaller than their writes, so a replay says nothing about the link. A sync never returned to the replay.
- **Fix:** a sync by choice keeps the local checkpoint, and ends after the projected time of the replay, or twice its own. The replay then continues for at least twice as long before the next one.
- **Test:** `a_sync_that_does_not_end_gives_way_to_the_replay` in `crates/ssc-replica/src/replica/tests/returning.rs`.
- **Limit:** if the disk runs short or the process restarts during that sync, it continues without a timeout.
