# keys-2: an admitted device loses its outcome if the checked value lists it

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `every_admitted_device_and_even_a_refused_account_key_get_the_stored_outcome`.
The rest describes the trials of version 3.

**Found by** a model, as the tester "keys".

**Symptom.** A profile listed the phone and the laptop as known, and no device as lost. The method checked it and awaited a call. The retry of the laptop
was withheld, and after a change of the name in the profile also that of the phone, which had sent the update.

**Cause.** Since [devices-6](devices-6-device-list-discloses-reply.md), a shared value that contains the device counted as a pending decision, unless it was
unchanged and the device was the first signer.

**Fix.** If a device has sent the update and the trial awaits, an unchanged value counts for no device. The first signer is known to be admitted with that value. If its
continuation equals those of unknown devices, no refusal of them is pending, and a device with the same continuation is admitted too.

**Test.** `refused_devices::generated` has deny lists that also contain the admitted devices, and lists of flags that take effect after an await.

## Open

In each row both methods give the same result and the same continuation to the device, to the first signer, to the account key and to unknown devices.
The group cannot interpret the bytes around a device in a value. A release for the right method would disclose the reply of the left one.

| Case | Refuses | Admits |
|---|---|---|
| The value has changed | The flag of the phone is now "revoked", and the method acts on it after an await, or after its next read | The name in the profile has changed |
| The trial of another device ends early | The flag of the laptop is "revoked", and the method acts on it after the funds check, which fails | The laptop is known, and the funds are spent |
| The account key has sent the update | The flag of the laptop is "revoked", and the method acts on it after an await | The laptop is known |

The first row needs evidence from the time of the update: whether unknown devices then had the continuation of its signer. That would add up to three trials to each keyed
update of such a method, and was not built. The account key gets the outcome in every case, and so do devices if the lost ones have an entry of their own.
