# known-9: a recorded refusal uses up an idempotency key

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `refused_update_is_rejected_and_leaves_its_key_to_an_admitted_device`.
The rest describes the trials of version 3.

Found by a model, as the tester "known". A lost phone sent an update with a predictable key. The service refused it and logged the attempt. The account key
then got that refusal as the outcome of the key.

## Why it stays

Take two methods that both write a log and reply differently to one device than to all other signers. The first refuses that device. The second pays only for
that device, for example a registered payment terminal. The group sees the same reads and writes. Each option that helps the first harms the second:

| Option | Effect on the second method |
|---|---|
| Free the key | The payment runs twice |
| Give the account key a rejection or a failure | It is told that a successful payment did not happen |
| Discard the transaction of the device | The terminal can never pay with a key, and the first method loses its log |

Running at most once comes first, so the key keeps the true outcome of its only run. A refusal that returns `Err` or traps commits nothing, and leaves the key
free; `write_log` survives it. A random key cannot be predicted.

## Test

`refused_devices::refused_device_cannot_occupy_a_key_by_a_recorded_refusal` is expected to fail.
