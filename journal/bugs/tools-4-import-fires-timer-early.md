# tools-4: an import makes a timer fire early

**Found by** a model, as the tester "tools".

**Symptom.** A timer for 30 days fired 5 s after its import.

**Cause.** The import clamped due times to `max_timer_delay_ms`.

**Fix.** It keeps them, and rejects only a time beyond 2^52 ms.

**Test.** `imported_timer_keeps_a_due_time_beyond_max_timer_delay_ms`.

**Cost.** An imported timer can exceed that limit, like one that was set before the limit was lowered.
