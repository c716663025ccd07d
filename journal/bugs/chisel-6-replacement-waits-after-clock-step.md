# chisel-6: a replacement waited after a small backward step of all clocks

**Found by** a model, as the tester "chisel". It is a regression of [topology-1](topology-1-resize-counts-members-that-cannot-vote.md).

**Symptom.** After a step of -35 s, `ssc node replace` took 30 s instead of 0.3 s.

**Cause.** The new member compared its clock with the time in the state, which ignores a decrease below 40 s. Voters check the clock reading in a block.

**Fix.** It compares with the reading in the newest committed block, and with the state only until it has seen one commit.

**Test.** `clock_check_of_a_new_member_follows_a_backward_step_that_block_time_ignores`.

**Cost.** None. After a step of 5 to 11 s, leaders continue from their blocks at half of the rate, so a new member still waits for up to 13 s.
