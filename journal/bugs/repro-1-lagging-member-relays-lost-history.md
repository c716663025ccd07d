# repro-1: in a group of 7, a lagging member relayed a lost history, which replaced the new one

**Found by** a model, as the tester "repro".

**Symptom.** Five members of seven restarted from old copies and acknowledged 20 updates. The sixth returned with the lost history, and the
seventh with neither. All seven then served the lost history.

**Cause.** Tips were compared only when a connection opened. The tip of the seventh member preceded both histories, so both sides accepted
it. It then adopted the higher certificate and passed it on.

**Fix.** The rules of a new connection now hold for as long as it is open. A member announces each tip that it adopts without the proposal,
before any message that depends on it. The recipient compares the last tip of a peer with its own before each message that can carry a
certificate or a lock. A conflict is a fork, on either side. If a deferral is due, both sides exchange tips again. Fetched blocks whose
parent conflicts with the own chain show a fork too.

**Test.** `a_lagging_member_does_not_relay_a_lost_history` in `ssc-replica` varies the lengths, the views and the delays by seed, and
panicked before. `SSC_FORK_SEED_COUNT=300` passes. The simulator rolls a quorum back in
`blocks_that_a_rollback_has_lost_never_replace_the_new_history`, which fails without the comparison on open connections, and found
[forks-2](forks-2-lagging-member-stays-forked.md) and [forks-3](forks-3-sync-overwrites-lost-blocks.md).

**Cost.** A member that catches up sends each peer one small message per adopted tip, and each consensus message takes a few lookups. If the
lost history has later times than the new one, and is trimmed, it can still win. No attempt failed.
