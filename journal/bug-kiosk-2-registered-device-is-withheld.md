# kiosk-2: a registered device gets `withheld` for its own payment

**Status.** Open. `device_gets_its_reply_after_the_funds_are_spent_if_the_account_key_is_refused` is expected to fail.

**Found by** a model, as the tester "kiosk". Version 2 has the bug too.

**Symptom.** A method admits only registered devices, and refuses the account key. A device pays 10 of 15, and its retry gets `withheld`. Nothing runs twice.

**Cause.** A trial that ends early needs the result of the account key, which such a method never gives it.

**Why it stays.** No fix was built. The account key is the evidence that the `Err` of the trial is not a refusal. Without it, a lack of funds looks
like a refusal by a flag in the rewritten balance, such as the ID of a lost device. Releasing the outcome would disclose it to that device.
