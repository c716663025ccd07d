# faults-1: after a rollback, a returning member replaces the new history with the lost one

**Found by** a model, as the tester "faults", in the first fix of [known-2](known-2-false-fork-after-clock-correction.md).

**Symptom.** Three members restarted from old copies and acknowledged 20 updates. The fourth returned with its longer history and a trimmed log.
The three synced to it and lost all 20.

**Cause.** Only the higher side compared blocks, and it had trimmed the lower one. The one remaining sign is that the higher block is older. That fix had removed the comparison,
because a corrected clock gives the same sign.

**Fix.** The number of members tells the two cases apart: f + 1 honest members have signed any block of the group, and at most f return from a lost history.
A member defers a connection whose tip is older than its own and above its lock, until f + 1 members have such tips or it can compare that block itself.
A member that 2f + 1 others defer or report as forked archives its data.

**Tests.** `a_longer_lost_history_with_a_trimmed_log_does_not_replace_the_new_one` in `ssc-cli` failed before. The helper of the fork tests in `ssc-replica` now sends
the second tip that ends a deferral; their assertions are unchanged.

**Cost.** A member that stopped while the clocks were ahead needs f + 1 peers before it catches up. If the lost history has later times than the new one, and is trimmed, nothing shows the fork.
