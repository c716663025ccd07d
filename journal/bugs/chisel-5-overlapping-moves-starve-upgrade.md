# chisel-5: overlapping moves kept an upgrade from starting

**Found by** a model, as the tester "chisel".

**Symptom.** Beside three overlapping moves of 1 to 2 s, `ssc cluster upgrade` timed out while 130 moves finished. A growth and a shrink waited likewise.

**Cause.** The commands waited for an instant without any move. Only the pending upgrade refuses new moves.

**Fix.** A growth, shrink or rebalance waits only for the moves of its first listing. The upgrade does that in rounds, and signs after one that took less than 10 s.

| Other option for the upgrade | Why not |
|---|---|
| Only the first listing | Amid a finite series of long moves, the command would sign, postpone draws for 10 s, withdraw and fail, although waiting succeeds |
| Stay pending during a move whose groups both answer | A group of version 4 would postpone its draws for as long as that move lasts |

If the rounds last until the timeout, the command signs too. Once the pending upgrade has waited for 10 s, it cancels the moves that started after it. Version 4 lists no names of a move, so a source cancels all its moves. The command
therefore cancels none if one of them is older than it and can progress, and withdraws the upgrade instead. Each move of a source that was silent at the start counts as older (trowel-10, by the tester "trowel").

**Tests.** `later_moves_are_awaited_only_after_long_ones`, `rebalance_waits_for_no_move_that_starts_after_it`, `upgrade_cancels_a_long_move_that_starts_after_it`, `no_earlier_move_that_can_progress_is_cancelled`, and `wait_ends_although_long_moves_keep_overlapping`, which was the
expected failure.

**Cost.** A cancelled move loses its copy, and must be repeated. A group of version 4 postpones its draws for those 10 s.
