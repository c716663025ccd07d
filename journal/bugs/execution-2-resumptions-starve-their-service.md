# execution-2: a job that yields with `sleep(0)` starves its service

**Found by** a model, as the tester "execution".

**Symptom.** While a job ran steps of 16 million fuel between `sleep(0)`, no update, call, timer or forced deletion of its
service ran.

**Cause.** The lane of resumptions had strict priority, and was refilled before each block. A service ends its block after one
long task, or when it has used its share.

**Fix.** `scheduler/start_share.rs`. A resumption that overtakes a runnable task of another lane adds its fuel to a balance.
From the next block on, the other lanes run first until they have used a third of that fuel. They owe the resumptions at
most one block of fuel, so neither side waits without a bound. Each lane is still a FIFO. The balance is in a new table, and
a queue that drains within its block keeps its former order.

**Rejected designs.** None was built.

- With the resumptions as one more lane of the round robin, 59 source groups start invocations 59 times as fast as those resume,
  until `max_suspended_bytes` fails them.
- A priority by block height needs no state, but a service that gets every fourth block can always miss it.

**Tests.** `every_lane_runs_in_order_within_a_bounded_number_of_blocks` (seeded, with restarts) and
`jobs_that_sleep_in_a_loop_let_updates_calls_and_commands_run`.

**Cost.** One more record per block for a service with both kinds of backlog. If its resumptions need more than three times
the fuel of its starts, an overloaded service now accumulates suspended invocations, within its credits and `max_suspended_bytes`.
