# Seed 7004706: a slow member replays thousands of logged blocks instead of a sync

**Found by** a model, in the simulator on `7eddb4f4`. It fails on `cb6700e0` too.

**Symptom.** A member executed 11 blocks per second while its group made 40 for two minutes. 120 s after that load, it still lagged by 2,617 blocks, and had never synced.

**Cause, by reading.** It kept logging the certified blocks, and a replica whose log had all blocks up to a checkpoint never tried a sync. That rule exists for a restart of all members.

**Fix.** The rule covers only the blocks that were certified at the start of the replica. The seed then syncs twice and passes, but its draws differ from the first sync on.

**Test.** `a_member_that_has_logged_many_more_blocks_than_it_can_execute_syncs` in `crates/ssc-replica/src/replica/tests/returning.rs`. Without the fix, its member still lags by 25 blocks at the timeout.

**Cost.** A member that is permanently slower than its group fetches a checkpoint whenever that is faster than its replay.
