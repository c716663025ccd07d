# burin-1: the release of held calls exceeds the memory of a healthy group

**Found by** a model, as the tester "burin".

**Symptom.** A moved service sent 675 MiB of calls while its previous group was down. When that group returned, a replica of the new one took 1,597 MiB. With a limit of 1 GiB it was killed at each replay of that block.

**Cause.** One block releases the calls of a hold. The fix of chronicle-3 bounded them by the disk allowance, which is 1/64 of the capacity, so large disks allowed all credits.

**Fix.** The allowance of held calls is at most 64 MiB. A gradual release was rejected for the same reason as in chronicle-3.

**Test.** `calls_that_a_moved_caller_holds_on_large_disks_are_few_enough_for_one_block_to_release`. The tester's script now peaks at 351 MiB.

**Cost.** The callees of a hold get `NoCredit` once the held calls have 128 MiB, or 64 MiB if the hold is older than 1 s. Disks of 4 GiB already had these bounds.

The calls that other groups send to arriving services have [their own bound](lead-arrival-releases-all-calls.md).
