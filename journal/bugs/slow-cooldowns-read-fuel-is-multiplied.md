# slow-cooldowns: on slow disks, cooldowns leave a group one task per second

**Found by** a model, in seed 5000376 of the simulator on `bd435259`, and again in the seeds 6000451 and 7000041.

**Symptom.** After 120 s, operations were unanswered, and their service still had a backlog that shrank. After the first 15 s of seed 5000376, 236 cooldowns took 115 s.

**Causes.**

1. One slowdown covered CPU time and waits, and multiplied the fuel with the read fuel. So slow turns without reads made cached reads count up to 32 times.
2. On slow disks every service is slow. In seed 7000041 a read waited 64 ms or more, so each task of 4 to 6 reads started a cooldown of about a second for all services. No neighbour was left to protect.
3. A service that had run one long task waited for the cooldowns of others for as long as it stayed slow.

**Fix.** Members report the CPU time per fuel and the wait per read separately. The first 32 reads of a task start no cooldown, although its share pays for them. A short task exempts its service
5 s after its last long one. A slow service that has run no task yet waits, so two services no longer start their first long tasks in one block.

| Build | Recovery of 5000376 | Of 6000451 | Seed 7000041 |
|---|---|---|---|
| Separate measurements alone, which was the first guess | 111 s | 63 s | Timeout |
| Also 32 exempt reads | 7.9 s | 4.5 s | 3.6 s |

These options were rejected by reasoning:

| Option | Reason |
|---|---|
| No cooldown without a recent neighbour | A neighbour with rare requests would wait for up to three long tasks, and one call from a slow service restores the cooldown |
| Limit the cooldown by the gaps between block times | It needs three further blocks per task |
| No cooldown for waits at all | Thousands of dependent reads would make every block long |

**Tests.** In `crates/ssc-execution/tests/execution/slow_services.rs`: `reads_of_a_slow_service_start_a_cooldown_only_if_they_are_many_and_wait` has the case of the former expected failure, and
`slow_service_stops_waiting_for_cooldowns_after_its_long_tasks_have_ended` is new. `long_task_of_a_slow_service_starts_a_cooldown_in_which_only_others_run` has its first form again, without a preceding long task.

**Cost.** On disks with more than 1.5 ms per read, a service can make every block as long as 32 dependent reads plus 50 ms. The record of the reports has a new layout, so the upgrade removes it, and the members report again.
