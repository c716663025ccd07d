# backup-5: after the migration, a device gets `Failed` for the retry of its own update

Found by a model, as the tester "backup". A payment had replied on version 1. After `ssc migrate`, the retry of the same device was withheld.

**Cause.** Version 1 did not record the signer of a key, and the migration recorded the account key. So the first signer counted as another device.

**Fix.** Such a key has `DeviceUse::Unknown`, and every device of the account gets its outcome, as in version 1.

**Test.** `migration::live::version_1_keys::every_device_keeps_the_outcome_that_version_1_gave_it`.

**Cost.** Until those keys expire, a device that the service refuses can read their outcomes, as it could before. Keys that the migration of
version 2 has assigned to a service stay as they are, because they equal imported keys that the account key has signed.
