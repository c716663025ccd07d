# The time from a power loss of all hosts to the end of the refusals

**Problem.** At 10x, version 4 refused requests for 9 s after the restart. The target is 4 s.

## Where the time goes

This is one run of 60 groups of 7 at 8x on hosts with 3% steal time, with change 1 below. It is taken from the logs of the 416 replicas that served within 16 s.

| Seconds | Median | 90% | Last |
|---|---|---|---|
| Opening the state and the log | 0.2 | 0.3 | 0.6 |
| The replay, of 91 blocks at the median | 2.2 | 3.8 | 8.8 |
| From the restart until the fifth member of a group serves | 2.7 | 3.5 | 5.1 |
| The same for its seventh member | 4.9 | 9.0 | Over 16 |

The least time is the replay of half an interval between checkpoints, about 0.5 s. Of 720,000 requests/s, 576,000, 235,000, 265,000, 195,000, 84,000 and 33,000 were refused in
the first six whole seconds, and then 2,000 to 25,000 per second. That load also had up to 22,000 refusals per second before the fault.

Dials, the probe and the subscriptions of the streams were not timed singly, and add little. On a quiet machine with 60 groups, a member of the busy group served after 1.6 to 1.9 s, and only 3 to 8% of the requests of the third second were refused, and none later.
The first guess was the cold read of the log and of the executable; the table refutes that for the log.

## Changes

| | Cause | Change | Before | After |
|---|---|---|---|---|
| 1 | A replay covers 0.5 to 1.5 intervals, and a short transaction takes over three times as long as its fuel says | Each transaction counts 50,000 more fuel towards the next checkpoint | By the measured rates of two groups at 10x, an interval of about 10 s, or 2.7 s of CPU time | About 3 s, or 0.9 s |
| 2 | The first blocks miss the page cache 670 times, which puts them on the workers for the disk | The newest 64 MiB of tables are prefetched while the log is read | On the fleet, two traced replicas replayed 20,000 transactions in their first 1.2 s, and 34,000 and 53,000 in the next | Not measured. A warm page cache saved about 0.1 s on one machine |
| 3 | Each connection earned [idle time](returning-members.md), so fast members waited for the slowest replay | A connection earns it only from a replica that serves | 40 blocks in 3 s in the in-process test | At least 54, as without a slow member |

**Change 1 gains nothing if the log is large.** With `one_of_60.toml` at 10x the log grows by 8 MB/s, so `flush_log_bytes` already made an interval 4 s. Three alternating runs on a quiet machine, with one kill
at 12 s, had a commit gap of 5.55, 5.93 and 5.74 s before, and 5.56, 5.80 and 5.73 s after, of which 3 s were the outage. `experiments/restart/measure_restart.py` runs such a case.

**Its cost.** One group of 4 with a small state ran for 30 s, once per cell. The earlier build had started no merge by then, so this overstates the difference.

| Per operation | 5x before | After | 10x before | After |
|---|---|---|---|---|
| Flushes and merges, µs | 0.34 | 0.76 | 0.20 | 0.82, or 3% of the replica |
| Written KB, with the log | Not comparable: the block rates differed | | 0.54 | 0.63 |

A cold state at 5x fills its memtable first, and guests that compute already paid by their fuel.

**The cost of change 3.** If a group stays saturated after such a restart, a slower member keeps its lag or syncs, like any member that is merely slower.

## Options that were not built

| Option | Reason |
|---|---|
| A lower limit of the replay fuel for all work | Guests that compute, and floods of cold reads, would take a checkpoint every 11 blocks |
| A restart from the sealed checkpoint, before a header names it | It saves a sixth of the longest replay, and opens files that no certificate covers |
| A log of the writes, verified by the state digests | It would avoid the guests, but doubles the written bytes, and needs its own syncs, disk accounting and erasure |

## What still stands in the way

A replay is as slow as the first execution: 0.35 s of CPU time per second of traffic at 10x. The refusals last until the slowest fifth member of 60 groups has finished, and its group has then drained its backlog
with two members that still replay on the same hosts. Changes 2 and 3 had not run on a fleet when this was written.
