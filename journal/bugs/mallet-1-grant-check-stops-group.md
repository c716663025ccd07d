# mallet-1, mallet-6: the check of an owner's grants stops all replicas of a group

**Found by** a model, as the tester "mallet", in the fix of [access-6](access-6-owner-change-revokes-workers.md). No release had it.

**Symptom.** Every replica exited with "invalid record" if a service was deleted or moved away in the block of the check. If that block was certified, they exited again at each start (mallet-6).

**Cause.** `list_grants` took the ID of a service from the table, which is written at the end of a block. Its metadata was already deleted.

**Fix.** It takes only the names from the table, and the services from `find_service`, like `list_services`.

**Test.** `listing_of_grants_skips_a_service_that_its_block_has_deleted`.
