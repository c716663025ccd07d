# suspects-15, the upgrade: it waits silently while the source of a move to its group is down

**Found by** a model tester, on real processes of version 4.

**Symptom.** `ssc cluster upgrade` neither ends nor names the move, and the pending upgrade delays the draws of the group.

**Cause.** A move copies records without converting them, so the freeze waits for it. Only the source ends a batch, because it may have handed it off.

**Options.**

| Option | Result |
|---|---|
| Ask the destination for its incoming batches | Version 4 has no inspection, status field or metric for them |
| Fail the trial if the checkpoint has a batch | The checkpoint can predate the move or outlast it, on an idle group for any time |
| Refuse while any group is down | An outage would block the upgrade of all others without a reason |
| List the moves of all groups that answer, and recognize the other case by a complete key that does not hand over | Chosen |

**Fix.** If the source waits for a destination that is down, the command [cancels](chisel-5-overlapping-moves-starve-upgrade.md) the move, or refuses before it signs if the batch is handed off. If the source is down, it withdraws the upgrade once the
complete key has waited for 10 s, and names the groups that do not answer.

**Tests.** `upgrade_cancels_a_move_whose_destination_is_down` and `no_upgrade_stays_pending_during_a_move`.

**Cost.** In the last case two registry updates, and in version 4 draws wait for those 10 s.

**From version 5 on,** a source marks the end of its copy, and hands off only after the receipt of that mark. The mark travels with the last page, so it adds no round trip. A destination with a pending upgrade discards each batch without it, whether
or not the source answers. `pending_upgrade_of_the_destination_discards_a_copy_only_if_no_handoff_can_follow` tries each block of a move. A move that starts just before such an upgrade now fails instead of delaying it.

**Open.** A destination of version 4 cannot upgrade before its source returns: the released binary freezes no state with an incoming batch, and only a message of the source ends one. No version can discard a batch after the mark, because
the handoff may be in the stream.
Their expected failures are `destination_of_version_4_upgrades_while_its_source_is_down` and `group_upgrades_while_the_destination_of_its_handoff_is_down`.
