# moves-6: `ssc cluster rebalance --apply` moves a service that was moved singly

**Found by** a model, as the tester "moves".

**Symptom.** A service was moved singly from group 0 to 1. One rebalance moved its slots to group 1, and a second one moved them back with the service.

**Cause.** The only record of a single move was its route, which merged with that of the slots.

**Fix.** A group records such a name when the routes merge (`moving/single_names.rs`), and moves of slots leave it out. The next move of that name deletes the record.

**Test.** `singly_moved_service_stays_when_its_slots_arrive_and_leave` in `ssc-execution`.

**Cost.** One new table. A route that version 2 has already merged stays unrecorded. No attempt failed.
