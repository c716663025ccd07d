# retries-3: an entry per device withholds the outcome from an admitted device

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `every_admitted_device_and_even_a_refused_account_key_get_the_stored_outcome`.
The rest describes the trials of version 3.

Found by a model, as the tester "retries". The fix of [known-10](known-10-admitted-device-gets-failed.md) introduced it. A phone retried its own payment
at a service that counts the updates of each device.

**Cause.** Each entry of the device counted as a decision about it, even one that the first update had written.

**Fix.** A trial may have further hits for entries that it rewrites. Subtracting those from the record too caused [devices-1](devices-1-revoked-device-reads-reply.md). For the first signer, the probes read its values of those entries.
Writes whose key contains the device no longer distinguish its trial from that of the account key. A probe that ends before the last read of the account key counts as refused.

**Test.** `refused_devices::counter_per_device_withholds_the_outcome_only_from_a_lost_device`.

**Cost.** A lost first signer gets its outcome if the method rewrites the entry that marks it as lost, and refuses only after an await or a failing step.

## What remains

A device that did not sign the first update, and already has such an entry, gets `OutcomeWithheld` if its trial awaits or ends early
(`other_device_with_an_existing_counter_gets_the_outcome`).

No trial can decide it. Take two methods that read the entry, increment it and await. Then one replies, and the other refuses if the value was not 0.
Their first transactions are identical, so a rule that releases the outcome of one discloses that of the other to a refused device.

The fingerprints of [devices-6](devices-6-device-list-discloses-reply.md) do not help, because the first update has never read the entry of this device.
