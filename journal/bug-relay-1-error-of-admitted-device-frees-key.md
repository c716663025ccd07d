# relay-1: the `Err` of an admitted device frees its idempotency key

**Found by** a model, as the tester "relay".

**Symptom.** A method admitted only registered devices. One got `Err(InsufficientFunds)`, and after a deposit its retry with the same key paid.

**Cause.** The key was freed whenever a trial of the account key had another outcome. Here the account key was the refused signer.

## Fix

`idempotency/refusal.rs` takes an outcome without effects for a refusal only if another signer gets *further* in the same state:

| When | Evidence | Result |
|---|---|---|
| After the update | The account key has effects, unless unknown devices have the same result without reaching the last read of the device | The key is free |
| After the update | The account key reads beyond the device, and unknown devices reach the last read of the device | The key is free |
| At the retry of another device | It has effects and reaches the last read of the first signer, which still gets the stored outcome. The account key has no effects | [The retry runs](bug-relay-2-refusal-uses-up-key.md) |

Otherwise the key keeps the outcome. A device whose trial now has effects gets it, unless those may be the record of a refusal.

The new test also found that a refused device got the stored `Err` of an admitted one, because any two errors counted as the same end. Without effects,
only an `Ok` now repeats an update.

## What no trial can decide

In each row, the two methods have identical trials. Keeping a key costs only a new key, so it is preferred, unless that would break an ordinary method.

| The device was refused | The device was admitted | Choice |
|---|---|---|
| It is not registered, nor is the account key. It retries after its registration | Each signer has its own balance, and this one is empty. It retries after a deposit | It gets the stored error |
| The value of the balance lists it as lost, and the account key lacks funds | That value lists it as a terminal, it lacks funds, and the account key is refused | The key keeps the error |
| The value of the balance lists it as lost, or does not list it, and another signer pays | It lacks funds, and another signer commits a refusal after the same reads | The key is free |

An error that only one device gets, such as that of a limit or a balance per device, counts as a refusal if another signer would have effects.

**Test.** `refused_devices::generated::error_of_an_admitted_signer_stays_the_outcome_of_its_key` had 3,150 violations before. `generated::undecidable` has
an expected failure for each row.

**Cost.** An update without effects runs two more trials if the account key has another result, and the retry of another device up to four more.
The second row left the key free before. No attempt failed.
