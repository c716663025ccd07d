# devices-2: a device does not get its own outcome if its entry is updated after the debit

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "devices".

**Symptom.** The trial of the retry ended for lack of funds before it rewrote the entry, so it had one hit more than the record.

The cause, the fix and the cost are those of [devices-1](devices-1-revoked-device-reads-reply.md). The second case of its test covers this, and fails without the fix.
