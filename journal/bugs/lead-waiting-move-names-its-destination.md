# A waiting move names its healthy destination

**Found by** a model, as the testers "trowel" and "reamer".

**Symptom.** With a third group down, or on a slow link, `ssc service move` said that the move "needs an answer of group 1", although that destination served.

**Cause.** A destination delays an offer until its routes are current, and until earlier moves have released their space. Both can wait for a third group. The source saw only that the receipt was missing.

**Fix.** The destination tells the source which unavailable group it waits for, and when that has ended. The status of the move then names that group. If the move waits for the destination itself, the
command lists the three possible causes, because the source cannot tell a slow link from an outage.

**Test.** `move_names_the_stopped_group_for_which_its_destination_keeps_the_space_of_another_move`.

**Cost.** One message and one record of version 5, only while a group is unavailable.
