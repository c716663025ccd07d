# tools-6: Lowering `service_storage_bytes` fails started invocations halfway and loses pending timers

**Found by** a model, as the tester "tools".

**Symptom.** After `service_storage_bytes` was lowered below the usage, a started invocation failed halfway and a timer was lost.

**Cause.** Started work had an eighth above the current limit, which is no headroom if the usage is higher. The same held for `group_storage_bytes`, `max_suspended_bytes` and `max_await_count`.

**Fix.** Invocations and timers keep these four limits as they were at their acceptance. See `work_limits.rs`.

**Test.** `lower_limits_fail_only_later_work` and `invocation_of_a_timer_keeps_the_limits_under_which_the_timer_was_set` in `ssc-execution`.

**Cost.** One table. Earlier work can still grow up to the earlier limit. A move gives it the current limits of its destination.
