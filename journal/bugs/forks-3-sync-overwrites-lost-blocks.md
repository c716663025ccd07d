# forks-3: a state sync replaced lost blocks without an archive

**Found by** a model, with the simulator's rollback of a quorum, in 5 of 500 seeds.

**Symptom.** In a group of 7 with one member down, four peers counted a returning member as forked. It adopted a new certificate from a
lagging member, which then hid its lost blocks from the fifth peer, and it fetched the state.

**Cause.** Only 2f + 1 verdicts led to an archive, and nothing held the sync back.

**Fix.** A replica that needs a state sync archives its files once f + 1 members are forked. With at most f faults, no honest member is.

**Test.** `a_member_that_f_plus_one_members_count_as_forked_abandons_its_history_instead_of_syncing` in `ssc-replica` fails without the
fix. It was not reproduced with processes.

**Cost.** A lagging member that has only adopted a lost certificate may archive its files too. With at most f verdicts, the lost blocks can
still go unnoticed. No attempt failed.
