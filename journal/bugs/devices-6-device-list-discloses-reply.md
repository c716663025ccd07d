# devices-6: a method that admits only a list of devices discloses the reply to revoked and unknown devices

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `retry_of_a_revoked_device_is_withheld_whatever_its_argument`.
The rest describes the trials of version 3.

**Found by** a model, as the tester "devices".

**Symptom.** The method refused every signer outside a `Cell<Vec<PublicKey>>`, also the account key. A removed phone and an unknown tablet got the stored reply.

**Cause.** An equal refusal of every signer counted as evidence of admission. Nothing required the trial to pass the check. Entries were recognized only by
their keys, and reads before `get_device` not at all.

## Fix

A trial must *pass* the checks, beside reaching them and being treated like the other signers. The key of an update keeps a `ReadSummary`: how many entries
contained its device, in the key or the value, and fingerprints of up to 16 reads. A trial has passed if it has as many such entries, and either repeats
the update or ends for a cause that is evidently not its device (`has_cause_beside_device`):

| Evidence | Why the cause is not the device |
|---|---|
| A device has sent the update, no entry of the trial may expire, and each read has the value that the update got, or is of an entry that the update has rewritten | Only the update itself has changed an input |
| It ends at the last read of the account key, after a read of its own or at an entry that the update has rewritten | That step follows the check |
| The account key has sent the update, and gets the same error | That signer was admitted |

[relay-3](relay-3-expired-account-session-discloses-reply.md) limits the last two to an account key that is exempt from the check.
Null and booleans name no cause, so they need a separate read or unchanged inputs. A missing fingerprint withholds. This replaces the comparisons of read
counts and the exception for ambiguous replies. The probes of [known-10](known-10-admitted-device-gets-failed.md) remain, for decisions that an await hides.

## What no trial can decide

In each row, the two methods have identical trials. The left one refuses the device, and gets the outcome released to it.

| Refuses | Admits |
|---|---|
| Reads a flag of the device, and acts on it after an await or a failing step | Keeps a name or a counter in that entry |
| After an update of the account key, acts that late on a missing entry | Has a list of lost devices, without this one |
| Keeps a flag, or a hash of the device, in the value that the update rewrites, and refuses the account key with the same reply | Fails for lack of funds in that value |
| Refuses every signer with the writes and the reply type of a success | Succeeds |

Withholding there would withhold from the methods on the right, which are ordinary. `refused_devices::generated::undecidable` has an expected failure for each row.

## Test

`refused_devices::generated` builds 2,560 methods from maps and lists that allow, deny or flag, with counters, audit writes, awaits and four positions of the check. It leaves
out the cases above. Before the fix, in the first 640 methods, 736 retries were disclosed and 21 ordinary ones withheld.

**Failed attempts.** The first version looked only for values that had gained the device. The test then disclosed the reply of an allow list inside the balance.
The second also accepted the inputs of an update of the account key, which disclosed it for a null reply.

## Cost

A keyed update of a module that imports `get_device` [hashes and searches the values that it reads](keys-4-unmetered-trace-delays-group.md). A key grows by up to 85 bytes.
An admitted device now loses the outcome of a trial that awaits or ends early if it lacks an entry of the first signer, or if a shared value contains only one of the two.
