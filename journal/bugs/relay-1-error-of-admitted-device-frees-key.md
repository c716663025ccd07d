# relay-1: the `Err` of an admitted device frees its idempotency key

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `error_of_an_admitted_device_keeps_its_key`.
The rest describes the trials of version 3.

**Found by** a model, as the tester "relay".

**Symptom.** A method admitted only registered devices. One got `Err(InsufficientFunds)`, and after a deposit its retry with the same key paid.

**Cause.** The key was freed whenever a trial of the account key had another outcome. Here the account key was the refused signer.

## Fix

In `idempotency/refusal.rs`, an outcome without effects frees the key if the account key gets another result. The only exception needs both of these:

- The account key is *refused unconditionally*. It gets an error without a read of the storage or the time, so it can never succeed with this call.
- The device has passed the check. An unknown device gets an error before its last read, and no read of the time follows that.

The new test also found that a refused device got the stored `Err` of an admitted one, because any two errors counted as the same end. Without effects,
only an `Ok` now repeats an update.

## What no trial can decide

In each row, the two methods have identical trials. The choice favours the method that admits the account key.

| The device was refused | The device was admitted | Choice |
|---|---|---|
| It is not registered, nor is the account key. It retries after its registration | Each signer has its own balance, and this one is empty. It retries after a deposit | It gets the stored error |
| It is lost, and its refusal reads a reason. The account key lacks funds | It lacks funds, and the account key is refused after a read | The key is free |
| It is not registered, and the account key gets another error | Unknown devices are admitted, it lacks funds, and the account key is refused | The key is free |
| The value of the balance lists it as lost, or does not list it, and another signer pays | It lacks funds, and another signer commits a refusal after the same reads | The key is free |

An error that only one device gets, such as that of a limit or a balance per device, counts as a refusal if another signer would have effects.

**Test.** `refused_devices::generated::error_of_an_admitted_signer_stays_the_outcome_of_its_key` had 3,150 violations before. `generated::undecidable` has
an expected failure for each row.

**Cost.** If the account key is refused unconditionally, an update without effects runs two more trials.
An admitted device whose retry would now succeed may get `withheld` instead of its stored error.
An argument that the method rejects before any read looks like an unconditional refusal. For such a call, which no signer can complete, a refusal with a second read
keeps the key.

**Failed attempt.** The first fix freed the key only if another signer got further, judged by the last reads. That broke methods that admit the account key:
[tokens-1](tokens-1-recorded-refusal-discloses-reply.md), [tokens-2](tokens-2-refusal-with-second-read-keeps-key.md) and
[tokens-3](tokens-3-refusal-without-funds-keeps-key.md).
