# ci-16: no test caught the planted fault `adoption-with-stale-counters`

**Found by** a model, in a run of `scripts/plant-faults`.

**Cause.** A random workload had reached that case by chance, and other fixes changed its schedule. The production code is correct.

**Fix.** `counters_that_the_turn_of_another_service_changes_are_read_again` aims at the case, and fails with the fault.
