# tools-1: `ssc stream repair --between` of two healthy groups destroys a service that is being handed off

**Status.** Open. No fix has been tried. [repair_drops_handoff.py](../known-bugs/tools/repair_drops_handoff.py) is expected to fail.

**Found by** a model, as the tester "tools". This is its report; the cause comes from reading the code of that time.

- **Kind:** loss. **Promises:** B1, O12, O28. It reproduces J37, but without any fault or rollback.
- **Steps:** Two healthy groups. `ssc service move` a service with 30 MB of timers. During the handoff, run the documented
  `ssc stream repair --between 0 1`.
- **Expected:** The repair only ends open calls, or it is refused or waits. The service is in one group with its acknowledged updates.
- **Got:** The repair exits with 0, and the service is in neither group: the source has erased it, and the destination its staged copy.
  `ssc status` is clean. The name can never be created again, and every `ssc service list` of the cluster fails with
  "services are between two groups" (rollouts use that list).
- **Runs:** 3 of 3. **Control** (repair after the move): passes.
- **Cause:** `ssc-execution/src/moving/handoff.rs` (`detach_service` -> `remove_service`) erases the source's copy before `Installed`, so the
  stream has the only copy of the handoff. `repair_moves` (`moving/mod.rs`) discards it with `fail_moves_to` and `discard_batches_from`.
  `ssc-cli/src/registry/stream_repair.rs` does not look at unfinished moves.
