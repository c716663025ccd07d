# devices-7: an inactive device gets its reply if the method writes its time of use before refusing it

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "devices".

**Symptom.** A method for devices only rewrote `(is_active, last_use)` and then returned `Err`. The deactivated phone got its stored reply.

**Cause.** The probes read the rewritten entry of the phone, so every signer was refused alike, which counted as an admission.

**Fix.** The trial ends at a changed entry of its device, which is no evidence of passing. [devices-6](devices-6-device-list-discloses-reply.md) has the rule, the test and the cost.
