# kiosk-2: a registered device gets `withheld` for its own payment

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `every_admitted_device_and_even_a_refused_account_key_get_the_stored_outcome`.
The rest describes the trials of version 3.

**Found by** a model, as the tester "kiosk". Version 2 has the bug too.

**Symptom.** A method admits only registered devices, and refuses the account key. A device pays 10 of 15, and its retry gets `withheld`. Nothing runs twice.

**Cause.** A trial that ends early needs the result of the account key, which such a method never gives it.

**Why it stays.** No fix was built. The account key is the evidence that the `Err` of the trial is not a refusal. Without it, a lack of funds looks
like a refusal by a flag in the rewritten balance, such as the ID of a lost device. Releasing the outcome would disclose it to that device.
