# shop-1: a device's update that failed with `LimitExceeded` freed its idempotency key

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model that tested a payment service. With its share of `max_suspended_bytes` used up, an admitted device's keyed update failed at its
first await. A later retry with the same key ran and paid. Version 2 has the bug too.

**Cause.** A trial skips `compute_verdict`, so that of the account key suspended where the real transaction had failed.
`free_key_of_refused_device` took the difference for a refusal.

**Fix.** Only the service's own refusal frees a key. Before a failure frees one, a trial runs as the device. If it ends without an error, the system
has imposed the failure, and the key stays. `StorageFull` keeps its rule.

**Test.** `suspension_that_exceeds_a_limit_keeps_the_key_of_an_admitted_device` fails without the fix.

**Cost.** One more trial for a device's failed update whose outcome the account key does not get.
