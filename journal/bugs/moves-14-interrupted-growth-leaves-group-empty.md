# moves-14: A growth after an interrupted one leaves the earlier group without slots, and the earlier command cannot be repeated

**Found by** a model, as the tester "moves".

**Symptom.** A growth to 2 groups was killed before its moves. After a growth to 3, the groups hosted 201, 0 and 99 of 300 names, and no command changed that.

**Cause.** A growth planned shares only for the groups of the newest update.

**Fix.** It brings every added group up to an equal share. The refusal of the earlier command names the one that finishes its work.

**Test.** `growth_also_fills_the_groups_of_an_interrupted_one` in `ssc-cli`.

**Cost.** The cluster does not record why a group has few slots, so a growth also refills an added group that a rebalance has relieved. No attempt failed.
