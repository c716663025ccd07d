# releases-1: draws stall while an upgrade waits for a move

**Found by** a model tester, on real processes of version 4.

**Symptom.** While the pending upgrade of a group waits for a move, each draw of that group takes about 30 s.

**Cause.** A complete key postpones new draws, so that they cannot delay its handover for ever. The key of an upgrade also waits for moves, and only its timeout of 30 s let the draws continue.

**Fix.** One function decides whether draws are postponed, for the assignment of coins and for the next block: only while they are the last thing that the handover waits for. Groups of version 4 keep the bug, so `ssc cluster upgrade` signs only once no move involves the group. If a move starts in between, it withdraws the upgrade after 10 s.

**Tests.** `upgrade_that_waits_for_a_move_postpones_no_draw` and `no_upgrade_stays_pending_during_a_move`.

**Cost.** One read per group before each update of the command, which takes 5 s while a group is down. The `ssc` of version 4 and `ssc registry submit` do not wait.
