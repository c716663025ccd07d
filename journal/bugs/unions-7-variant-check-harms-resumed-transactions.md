# unions-7: the check for untagged variants slowed and aborted resumed transactions

**Found by** a model, as the tester "unions". The fix of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md) introduced it.

**Symptom.** Without a change of a type, 100 resumed writes of a tagged enum beside a validated list took 13 s instead of 0.3 s, and other services waited 2 s.
The false objections of unions-1, 2, 3 and 6 also aborted suspended invocations.

**Cause.** Each resumed transaction probed its values for up to 500 million fuel, and failed on any objection.

**Fix.** The check runs only at an upgrade, where a refusal loses nothing.

**Test.** `check_of_a_resumed_transaction_takes_little_fuel_if_no_type_has_changed`. A transaction takes 0.6 million fuel, and 8.5 million without the fix.

**Cost.** [pending-2](pending-2-first-element-hides-misread.md) is open again, and so is shapes-4 for the values and timers that a resumed transaction writes.
