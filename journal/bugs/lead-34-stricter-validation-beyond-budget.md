# lead-34: A stricter validation beyond the budget of an upgrade loses a timer

**Found by** a model, by reading.

**Symptom.** An upgrade from `u32` to `NonZeroU32` was accepted although the last of many timers or queued calls had the argument 0.

**Cause.** The formats are compatible, so only the arguments within a budget were decoded.

**Fix.** An upgrade runs only in the transaction whose scan finds no further argument. The [scan over several blocks](rollout-9-timer-scan-stalls-group.md)
now includes queued calls, continues after its request has expired, and also runs for an upgrade by a service. That call returns to the front of its
lane after each step, so later calls of its caller do not overtake it. The check within one block is removed.

**Stored values** beyond their budget are not lost. A read or an update of one fails with "cannot decode a stored value", and the earlier module reads it again.

**Test.** `lifecycle/argument_scan.rs`, `stricter_validation_of_a_timer_beyond_an_expired_scan_refuses_the_upgrade`,
`bookmark_skips_only_calls_that_were_read_and_returned_task_stays_first`, `value_that_a_stricter_validation_refuses_is_neither_read_nor_replaced`.

**Cost.** The new table `CallScan`. A service runs fewer calls during its scan. While new arguments keep arriving, the fuel of a step doubles from 100 million
up to 6.4 billion, and after eight times the most pending arguments the upgrade is refused. It is also refused while queued calls still follow a move,
unless all parameters have unchanged standard types.

**Failed attempts.** The first fix covered only the timers of an unexpired request. Doubling the fuel by the highest number of pending arguments, instead of
the initial one, did not end the scan of a service whose timers kept growing.
