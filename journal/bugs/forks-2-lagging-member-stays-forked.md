# forks-2: a lagging member stayed in `starting` after it had left a lost history

**Found by** a model, with the simulator's rollback of a quorum.

**Symptom.** In a group of 7, a lagging member adopted a certificate of the lost history, and then a higher one of the new history. Four
peers counted it as forked, which is too few for an archive. It followed the group, and did not serve until those connections closed.

**Cause.** The verdict concerned one tip, and lasted as long as the connection.

**Fix.** A replica that has adopted a tip repeats the exchange with each forked member, once it has applied that height.

**Test.** `a_member_that_has_adopted_and_applied_another_tip_compares_the_histories_again` in `ssc-replica` fails without the fix.
Seeds 0 to 999 of the rollback pass. It was not reproduced with processes.

**Cost.** A member that is forked can be reported more than once per connection. No attempt failed.
