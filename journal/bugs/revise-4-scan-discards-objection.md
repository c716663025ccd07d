# revise-4: An upgrade is accepted although its timer scan has found an invalid argument

**Found by** a model, as the tester "revise". The scan came with d8a14b0d, and was never released.

**Symptom.** The new module refused the argument of a pending timer. The upgrade was accepted if many timers were set during its scan.

**Cause.** The scan ends at an objection and leaves the decision to the upgrade. That decoded the newer timers first, which used up the fuel for compatible types.

**Fix.** The upgrade first decodes the timer at which the scan has ended.

**Test.** `objection_of_a_scan_refuses_the_upgrade_after_many_newer_timers`.

**Cost.** One more page of timers is read.

**Failed attempt.** Decoding all timers after the scan first left them less fuel, because each skipped timer adds to the budget.
