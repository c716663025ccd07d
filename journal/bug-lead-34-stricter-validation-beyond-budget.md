# lead-34: A stricter validation beyond the budget of an upgrade loses a timer

**Found by** a model, by reading.

**Status.** Open. Only for queued calls, for an upgrade by a service, and for timers that a request has not reached when it expires.

**Symptom.** An upgrade from `u32` to `NonZeroU32` was accepted although the last of many timers had the argument 0.

**Cause.** The formats are compatible, so only the arguments within a budget were decoded.

**Fix.** A request [decodes all timers](bug-rollout-9-timer-scan-stalls-group.md) over several blocks.

**Stored values** beyond their budget are not lost. A read or an update of one fails with "cannot decode a stored value", and the earlier module reads it again.

**Test.** `stricter_validation_of_the_last_of_many_timers_refuses_the_upgrade`, `value_that_a_stricter_validation_refuses_is_neither_read_nor_replaced`.

**What remains.** No format shows a validation, so failing closed would refuse unchanged types. Such a timer or call fails when it starts.
`stricter_validation_of_a_timer_beyond_an_expired_scan_refuses_the_upgrade` is expected to fail.
