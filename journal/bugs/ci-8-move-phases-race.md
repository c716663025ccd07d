# ci-8: the test of killed moves depends on a race

**Found by** CI.

**Symptom.** `moves_that_are_killed_under_load_in_any_phase_finish_with_all_data` ended with "timeout while waiting until moves are in all phases".

**Cause.** It paused the destination right after the start of each move, and repeated that until another move happened to be in `Installing`, which lasts one round trip.

**Fix.** The test builds each phase. A slow move copies for 16 s. A move with a new module is handed off 1 s after its receipt without a further answer, so a pause
within that second leaves it in `Installing`. The third move starts after the pause. The kill still requires all three phases at once.

**Test.** That test. Its first attempt reached all phases in 3 of 3 runs on a loaded machine.

**Cost.** None.
