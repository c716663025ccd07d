# recorded-25: timers inside a backlog wait for the window, or for the whole backlog

**Found by** a model, by reading the [design](../timer-backlog.md).

**Symptom.** A timer among a million due ones waited up to 61 blocks. A service with over 512 due timers waited for all others.

**Cause.** Only a window that advances through the due order found such timers, and it skipped a service that did not fit its budget.

**Fix.** During a backlog, the services that have timers or sleeps take turns, 128 per block, by the indices that both already have. Each fires an equal share of 512, from its first one on.
So a timer waits one block per 128 services with timers. The window stays for groups with many thousands of those.

**Tests.** `service_with_over_512_due_timers_overtakes_a_backlog` was the expected failure, and now waits for all 600 timers instead of the first.
`timers_inside_a_backlog_of_many_services_wait_for_one_turn_of_each` allows 2 blocks where the window needs 5.

**Cost.** Up to 512 seeks per block during a backlog, and one more record. A block fires up to 3,584 timers instead of 3,072.
