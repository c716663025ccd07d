# faults-3: late proofs of a rollback at different times halt a group of 7

**Found by** a model, as the tester "faults", in the fix of [J34](j34-late-proof-ignored.md).

**Symptom.** Three of seven members ran from old copies. A returning member proved that to one of them, and a second later to the other two, which then stayed `recovering`.

**Cause.** A member counted only the rejoins that arrived after its own proof. The first member counted two, resumed and stopped sending its own.

**Fix.** A member counts every peer whose rejoin no block has ordered, and sends its own before it resumes.

**Test.** `late_proofs_at_different_times_do_not_halt_a_group_of_seven` in `ssc-consensus` halted before.

**Cost.** None. A member that restarts during such a recovery forgets that its proof was late, and needs a certified or forced rejoin. No attempt failed.
