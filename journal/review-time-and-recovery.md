# Review of time, recovery and host setups

Model-reviewed, by a model that did not write [verify-1](bugs/verify-1-correction-counts-as-forward-step.md), [encore-2](bugs/encore-2-forced-member-counts-as-survivor.md),
the [host setup](host-setup.md), the [client limit](client-limit.md) or [ci-19](bugs/ci-19-growth-test-meets-unavailable-group.md).

## Bugs

| Symptom | Cause | Rule | Test |
|---|---|---|---|
| Clocks stepped forward by 45 s for 7 s. After the correction, service time was 33 s ahead, and moves failed | The interval between two blocks made the correction smaller than 40 s. Execution ignored it, and adopted the stepped reading | A plausible reading is bounded below by block time, never by an ignored reading | `correction_of_a_detected_forward_step_never_advances_service_time` |
| `ssc cluster recover` timed out on a group of one member, and panicked when repeated | A forced leader got its own rejoin only from a follower. The command assumed a recovering member | A forced leader orders its own rejoin | `a_group_of_one_member_restarts_after_the_loss_of_its_disk` |
| A leader that reported no loaded module failed the move of a service that wrote 1.5 MB/s | The destination withheld all receipts for 60 s, and 64 MiB without one fail a move | Receipts continue, and carry the delay of the handoff | `leader_that_never_loads_the_module_cannot_fail_the_move_of_a_writing_service` |

The review also closed [silent sockets](client-limit.md#silent-sockets), and [known-22](bugs/known-22-restore-reuses-event-indices.md) for current clients.

**Wrong guess.** The first clock test also changed the error by less than 40 s between stepped blocks. Such a step is followed, as documented.

## Runs on real processes

| Random faults | Before the fixes | After |
|---|---|---|
| 1 to 3 steps of 41 s to 25 h in either direction, for 1 to 50 s each, on 1, 3 or 4 members of an idle or busy group. Then a correction, a reading of the time and a move | 3 of 15 rounds had a lead, all with one seed | 0 of 35, with that seed; 15 also had pauses and key rotations |
| f + 1 to all disks lost, late survivors, two killed recoveries, and restarts or further losses of the wiped members | 10 rounds each passed with 4 and 7 members. With 1 member, the first failed | 70 rounds passed with 1, 4, 7 and 10 |
| Read-only mounts over the keys or the data of 1, 2 or 4 members, 0 to 250 ms after the start of a rotation, and sometimes a kill of all | Members exited in 6 of 14 rounds | In 2 of 14; no fix concerns this |

The exits came from a key file that became unwritable just before the handover. They cost the quorum in 7 of the 28 rounds.
Once the files were writable, every rotation finished without a loss. A [fallback in the data directory](host-setup.md#a-key-file-that-fails-after-the-confirmation) has since closed that window.

## Second reading of the adapted tests

| Test | Verdict |
|---|---|
| The late survivor | Weaker than its script: it lost no update, and did not finish the recovery. It now does both |
| `units --grown` with a stale file | It checked only the exit code. It now compares the list of units |
| `one_leader_cannot_hold_block_time_back_after_an_outage` | As strict. It now also asserts that the leader detects the injected step |
| `unstored-generation-secret` | The same fault, by reading |
| `undetected-clock-step` | The same fault. The simulator catches it with `BlockTime` |
