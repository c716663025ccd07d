# ci-2: `ssc cluster recover` restarts a group without consent to a broken stream

**Found by** a model that ran the suite four times on a busy machine.

**Symptom.** In `recover_reports_the_streams_that_copies_from_different_times_break`, the command restarted a group without
`--accept-broken-streams`, and named the broken stream only afterwards. That happened in 5 of 24 runs, six at a time.

**Cause.** The command compares the message counts of both ends. A survivor often has its last block only as a lock, because a certificate is logged
lazily. It executed that block only while its view was open. If it had timed out first, its counts lacked a block that the restart then certified.

**Fix.** The counts must cover every block that a restart can certify.

- An active replica executes the chain to its lock in any view. The conditions for a share are unchanged, so the model check is too.
- The queue `unexecuted_blocks` reports the rest. The command waits until it is 0 at each survivor, and otherwise requires the consent.

**Test.** `survivor_of_a_halted_group_executes_its_lock_after_it_has_timed_out` in `ssc-consensus` failed before. The original test is unchanged, and passed 72 of 72 runs.

**Cost.** A view change can execute and roll back up to three blocks that the next view replaces. No attempt failed.
