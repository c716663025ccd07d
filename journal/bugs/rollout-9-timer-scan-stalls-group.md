# rollout-9: One upgrade of a method body stops the group for up to 4 s, and is then refused

**Found by** a model, as the tester "rollout".

**Symptom.** With 30,000 timers of 1 kB and an unchanged tagged parameter, an upgrade stopped the group for 4 s and was refused.

**Cause.** No format proves an opaque type unchanged, so the new module decodes each argument, for up to 10 billion fuel.

**Fix.** A request that upgrades a service decodes its timers for 100 million fuel per block, and returns to its queue with a cursor. The upgrade
is still one transaction. It decodes each timer that is beyond the cursor or was set after the scan began. The scan includes compatible types, so it
also finds a stricter validation. It is rejected if a later command has deployed another module or deleted the service.

**Test.** `last_of_many_opaque_timers_is_decoded` bounds the fuel of each block. `timer_that_is_set_before_the_cursor_of_a_scan_is_decoded`,
`upgrade_does_not_override_a_command_that_ran_during_its_timer_scan`, `upgrade_decodes_the_timers_that_an_expired_scan_has_not_reached`.
Each fails without its part of the fix: the steps (one block takes 9.3 billion fuel), the pass over newer timers, the rejection, and the steps after an expiry.

**Cost.** A queued request has the new variant `ScanTimers`. Later requests to the service can run before the upgrade, and its own tasks share
their fuel with the scan.

**Later.** [lead-34](lead-34-stricter-validation-beyond-budget.md) extended the scan to queued calls, upgrades by a service and expired requests.

**Failed attempt.** The group decoded only an argument with a key, name, item type, length or integer width that no earlier one had.
That lost a timer ([schema-1](schema-1-timer-variant-not-decoded.md)), and was undone. No sample is sound, because an encoding does not
show which texts a decoder treats as names.
