# kiosk-3: one retry crashed every replica of a debug build

**Found by** a model, as the tester "kiosk". The fix of [retries-3](retries-3-entry-per-device-withholds-outcome.md) introduced it.

**Symptom.** A method read and rewrote the entry of its device before it called `get_device()`. A retry panicked all replicas of a debug build,
also after a restart. An optimized build wrapped around, which could withhold the outcome.

**Cause.** `has_first_entries` subtracted all hits of rewritten entries from a count that starts at the first `get_device()`.

**Fix.** Both counts start there. No attempt failed, and the fix has no cost.

**Test.** `entry_that_is_rewritten_before_the_read_of_the_device_is_no_check` fails without the fix.
