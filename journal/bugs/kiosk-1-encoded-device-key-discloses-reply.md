# kiosk-1: a lost device got a stored reply if its key was stored in another encoding

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "kiosk". Version 2 has the bug too.

**Symptom.** A service kept lost devices in a `Map<Bytes, ()>`, and looked the device up after a debit. Once the funds were spent, a lost phone
got its stored reply if its public key had a zero byte, as 12% do. With `device.to_string()` as the map key, every device did.

**Cause.** The trace searched for the 32 raw bytes. A `Bytes` key escapes each zero byte, so the first update seemed to make no lookup.

**Fix.** A trial finds a key in each form that the SDK gives it (`KEY_ENCODINGS`), and builds the alias of a probe in the same form.

**Test.** `device_is_found_in_a_key_of_bytes` and `device_is_found_in_a_key_of_text` run the generated methods with those encodings. Both fail without the fix.
No test has a `[u8; 32]` in a value.

**Cost.** Up to four searches per traced key or value instead of one. A service that records devices in those forms now withholds outcomes
in the same cases as one that stores a `PublicKey` ([badge-1](badge-1-recorded-device-and-time-withhold-reply.md)). An encoding of the service's own, such as Base64, acts like a hash ([devices-6](devices-6-device-list-discloses-reply.md)).
