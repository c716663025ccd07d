# known-28: The log buffer of a replica with a stalled disk grows past its bound

**Status.** Open. No fix has been tried. [stalled_disk_grows_log_buffer.py](../known-bugs/known/stalled_disk_grows_log_buffer.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (slow memory growth). **Promise:** C18, P6.
- **Steps:** With an LD_PRELOAD library, delay each `fdatasync` of one member by 20 ms, and then block it. A timer of 1 ms keeps the group producing blocks.
- **Expected:** `log_buffer` stays near 16 MiB (crates/ssc-node/src/bounds.md:21).
- **Got:** After 16 MiB it grows linearly by 408 B per block of the group; the script stops at 21 MiB, after 166 s. `ssc status` says only "catching up". If a fast disk stalls instead, the replica stops answering and its memory stays constant (1 run).
- **Runs:** 2 of 2. **Control** (a slow disk without the stall; it takes 4 minutes): passes, 1 of 1.
- **Cause:** crates/ssc-replica/src/block_log.rs:219 appends certified records regardless of the limit of line 173.
- **Documented:** No; only the journal.

# Tried without a find

- **J33:** a data directory from before `rotate-key` rejoined before it voted in 3 of 3 runs, in one of which the leader was paused and the other followers had restarted.
- **J34:** not reached. Restarted followers exposed the rollback at once (2 runs), so no late proof arose.
- **J10:** with `max_idempotency_bytes` of 64 KiB, 148 of 400 fresh accounts failed (the one inspected with `StorageFull`), and a known account still succeeded (1 run). I10 and I11 allow this.
- **J29, pins:** a pin stays after its namespace is removed (1 run). S36 allows this.
