# retries-2: a lost phone gets the reply of another device

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

Found by a model, as the tester "retries". The fix of [known-10](known-10-admitted-device-gets-failed.md) introduced it. The service kept its lost devices in a list,
and replied `None` both to a lost device and for a redeemed voucher.

**Cause.** Equal replies counted as equal treatment, although the trials had ended at different steps.

**Fix.** A trial records the storage keys that it reads (`idempotency/trace.rs`). One that does not repeat the update must make the last read of the signer with which
it is compared. If its reply is null or a boolean, the check and the last step must also be separate reads.

A method that reads the same entries for every signer, and refuses with the very error of a repeated update, still shows no difference between the trials.
Withholding there would also withhold every `InsufficientFunds` of a service with one record per account.

**Test.** `refused_devices::refusal_that_equals_the_reply_of_the_account_key_releases_no_outcome`.

**Cost.** A transaction copies the keys that it reads after `get_device`. An admitted device loses the outcome if its trial replies null or a boolean without a separate check,
or if only the account key makes the last read of its trial.
