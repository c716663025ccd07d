# keys-1: a device whose session has expired gets the stored reply by a retry

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "keys".

**Symptom.** A method admitted only devices with an unexpired entry in a `Cell<Vec<(PublicKey, u64)>>`. After the expiry it refused the phone, whose retry still got the reply.

**Cause.** The trial of [devices-6](devices-6-device-list-discloses-reply.md) took unchanged storage for unchanged inputs. The time is an input too.

**Fix.** A trace notes a read of the time. Its inputs then do not count as those of the first update, if [an entry may expire](relay-4-time-read-withholds-outcome.md). If it has also read a shared value that contains the device,
and unknown devices get as far, the outcome is withheld, wherever the method acts on the check.

**Test.** `refused_devices::generated` has sessions in maps and lists, which expire without a write.

**Cost.** A method that admits unknown devices, and reads both the time and a value that lists the device, withholds the outcome if its trial awaits or ends early.
It has the trials of a method that acts late on an expiry.
