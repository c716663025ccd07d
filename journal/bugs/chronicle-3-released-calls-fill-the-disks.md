# chronicle-3: the release of held calls fills the disks and halts a healthy group

**Found by** a model, as the tester "chronicle".

**Symptom.** A moved caller sent 258 MB to a group without quorum. When that group returned, all replicas of the caller's group entered `disk_full`.

**Cause.** Held calls are in no stream, so only the credits and the reserve limited them. The end of the hold then copied all of them in one block, without a check.

**Fix.** Each block reserves the space of that copy. The callees of a hold get no credit once all held calls exceed two allowances, or one if the hold is older than 1 s, so a stuck hold leaves room for other moves. A gradual release was rejected: new calls and fences would need a further kind of hold behind it.

**Test.** `calls_that_a_moved_caller_holds_during_an_outage_leave_space_for_their_release` in `ssc-execution`.

**Cost.** A burst of more than 1/32 of the disks during a move gets `NoCredit`. During such an outage the refusal is also `NoCredit`, and not `GroupUnavailable`.
