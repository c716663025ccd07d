# tools-5: a restored group that lost f + 1 disks before its first certificate could not be recovered

**Found by** a model, as the tester "tools".

**Symptom.** Two members of a restored group lost their disks before its first certificate. All four stayed in `starting`, and `ssc cluster
recover` failed.

**Cause.** No certificate names the block or the checkpoint of a restore. A member without that state could neither verify the lock of its
peers nor fetch their state, and the first certificate needed its vote.

**Fix.** Until that certificate, a member names its checkpoint on each connection. A recovering member fetches the one that f + 1 members
name, and then accepts its block as a lock. The same holds after a migration.

**Test.** `a_restored_group_that_loses_two_disks_before_its_first_certificate_restarts` in `ssc-cli` fails if no member names its
checkpoint. [admin-4](admin-4-lagging-member-after-migration.md) has the test with a migration.

**Cost.** A new message. At most f survivors need [the trust of the operators](estate-2-recovery-fails-after-migration.md).
