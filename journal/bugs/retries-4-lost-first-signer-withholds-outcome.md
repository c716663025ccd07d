# retries-4: after the paying phone is lost, the laptop does not get the outcome

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

Found by a model, as the tester "retries". The service kept a status per device, and the withdrawal would now lack funds.

**Cause.** A refused first signer was recognized only by a changed number of entries, not by a changed value.

**Fix.** It also counts as refused if its trial ends without effects at a read that the retrying device passes, and before the last read of the account key.

**Test.** `refused_devices::other_device_gets_the_outcome_after_a_stored_value_refuses_the_first_signer`.

**Cost.** None beyond the trace of [retries-2](retries-2-lost-device-reads-reply.md).
