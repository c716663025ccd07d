# topology-1, topology-3, topology-8: a resize counts members that cannot vote

**Found by** a model, as the tester "topology".

**Symptom.** `ssc cluster resize 0 4` kept two members with wrong clocks, exited with 0, and the group stopped (topology-1). It also kept
two drained members (topology-8). With two members down, a signed proposal could be neither submitted nor superseded (topology-3).

**Cause.** The resize looked only at the phase, which is `serving` for a member that refuses every block. The drain had a better check of
its own. Success was also read from phases.

**Fix.** `voters.rs` is the one check for drains, resizes and excusals, also those of rotations and upgrades. Beside phase, clock and links, it requests
blocks and counts only the members that have sent a vote for one, which the new message `GetVotedHeight` reports. Replicas of version 4 lack that
message, and are judged by their status. A drain also checks the members after a pending handover. A new member sends no message of the key
generation while its clock differs from the block time, because no command can ask it earlier. A command succeeds only with a certificate of the new epoch.
For an update that is already signed, unreachable members count as voters: the handover waits for them, and the next update can cancel it.

| Other option | Why not |
|---|---|
| A truthful phase | The phase also decides whether a replica admits requests, which one with a wrong clock does well |
| Every member withholds its messages while it cannot vote | One wrong clock, within f, would block each rotation and replacement |
| An option that overrides the check at the submission | It would also pass the updates that do stop the group |

**Tests.** `a_resize_counts_neither_a_drained_member_nor_one_with_a_wrong_clock`, `a_new_member_with_a_wrong_clock_delays_its_handover`,
`a_member_with_a_stalled_disk_serves_but_reports_no_vote`.

**Cost.** One block per check, and one after a handover. A refusal for missing votes takes 10 s. In an idle group, a new member may wait up to 5 s for a heartbeat.
