# devices-4: a method that refuses no signer withholds a boolean reply

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "devices".

**Symptom.** `add_like` stored the device and returned whether the like was new. The retry of the phone was withheld.

**Cause.** A boolean needed a separate read for the check, which a method without a check never has.

**Fix.** The trial reads only what the update has rewritten, which is evidence under the rule of [devices-6](devices-6-device-list-discloses-reply.md).

**Test.** `refused_devices::method_that_only_records_the_device_gives_its_boolean_to_every_device`.
