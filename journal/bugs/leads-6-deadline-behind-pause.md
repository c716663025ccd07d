# leads-6: A call to a paused service is not rejected at its start deadline

**Found by** a model, as the tester "leads".

**Symptom.** A call to a paused service had no response 30 s after its start deadline.

**Cause.** The deadline was checked only when the call left its queue.

**Fix.** Each stored segment of a lane has a record of its earliest deadline, at which a block removes and rejects its expired calls. See `scheduler/removal.rs`. Expiring only the head of a lane would not help behind a call without a deadline.

**Test.** `calls_expire_on_time_at_any_position_of_a_paused_or_stalled_queue` in `ssc-execution`.

**Cost.** One table, and one record per stored segment with a deadline. A call in transit is still rejected only after its arrival. So is one that an earlier version has queued, when it leaves its queue. [caretaker-3](caretaker-3-declined-call-misses-deadline.md) covers the calls that wait for disk space.
