# suspects-10, recorded-9: another service makes a draw fail

**Found by** a model review, and reproduced by a model tester on version 4.

**Symptom.** A neighbour filled the storage of the group. Beryl's raffle closed, failed with `StorageFull` after its draw, and never had a winner.

**Cause.** All services share the extra eighth for started invocations, and a failed transaction ended its invocation together with the value.

**Options.**

| Option | Why not, or why |
|---|---|
| Only reserve the prize in the raffle | Deployed modules and other services stay exposed |
| Let the resumption exceed all limits | Any service could then fill the disks through draws |
| Run resumptions first in a block | A leader can withhold the coin until the group is full |
| Keep the value, and repeat the transaction | Chosen |

**Fix.** The slot of a draw keeps its value until the invocation ends. If any later transaction of that invocation lacks storage, disk space or space for its suspension, the invocation gets its previous slots back and one sleep. Moves, aborts and diagnostic queries already handle sleeps. The raffle also reserves its prize before the await, so a full group refuses it while it is still open.

**Test.** `drawn_value_outlasts_a_full_group_and_a_move` and `drawn_value_waits_for_the_space_of_its_next_suspension_until_a_deletion`.

**Cost.** Each resumption after a draw copies the slots of its invocation. A transaction that can never fit is repeated every 60 s until a controller aborts it, and logs each failure. A value that version 4 had delivered before the upgrade is not protected.
