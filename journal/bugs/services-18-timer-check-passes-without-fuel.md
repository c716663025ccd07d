# services-18: the timer check passes when it runs out of fuel

**Found by** a model, as the tester "services".

**Symptom.** The only timer failed with "invalid argument" after an accepted upgrade.

**Cause.** The check ran the method with little fuel, and could not tell a long decoding from a long method body.

**Fix.** The group appends one byte to the argument. Every version of the SDK then decodes all parameters and aborts before
the body, so the check can have full fuel, and exhausted fuel refuses (`management/signatures.rs`). Equal standard types in
`ssc_interface`, or the formats of the new query `__parameters`, prove compatibility without a scan.

**Test.** `timer_that_the_new_module_would_lose_or_misread_refuses_the_upgrade` and
`rounded_argument_and_exhausted_fuel_refuse_the_upgrade`.

**Cost.** With `__parameters` and the other additions to the schema, the example modules grow by 17 to 40 kB, which is 5 to
12%.
