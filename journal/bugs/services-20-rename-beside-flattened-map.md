# services-20: a rename beside a flattened map resets the field

**Found by** a model, as the tester "services".

**Symptom.** A balance of 500 read as 0.

**Cause.** The map took the old name, so the value round-tripped.

**Fix.** A decoder refuses a repeated field name and accepts a repeated map key. The group repeats each distinct key of the
stored opaque values, by bisection, and refuses the upgrade if only the deployed module fails. This needs no rebuilt module.

**Test.** `field_that_a_flattened_map_would_absorb_is_refused`.

**Cost.** Up to three queries per field name. The search shares the second budget of the value check, and ends with it.
