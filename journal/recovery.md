# Recovery with real processes

The simulator had checked that recovery is correct. These runs checked how long it takes under load.
`docs/recovery.md` has the commands. Unless noted, a figure is one run of 3 groups of 7 on 10 cores of a loaded host.

## What the runs found

No run found a violation, and the tests with damaged disks passed at once. Every miss was a delay.

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| A second latency peak when a cut-off leader returns | It resent its old batches. Its substitute took their slices as evidence that it pulled again, and stopped | Inducted slices are no evidence | p99 of that second 408 to 578 ms in 3 runs; recovery 6.3 s or more | 79 ms; 1.5 s |
| "Unavailable" came late when a quorum was cut off | While the live members declined, the client sent new requests to the silent ones | With `fail_fast`, f + 1 declining members end the request | 5,055 ms | 1,946 ms |
| f silent replicas lead consecutive views | Each cost a whole view timeout | A new leader that sends nothing is suspected after a quarter of it | 2 s by construction, not measured | 1,298 and 1,309 ms |
| A silent replica got real requests again whenever its suspicion expired, and a slow one was never avoided | Found by reading the client | Suspected replicas get only copies of requests | | No gain measured alone |

Wrong guesses. The first peak was blamed on the client's expiring suspicion, and stayed after that was changed. It was
then blamed on a puller that returns to a server that still lags. Debug logs showed that the returning replica was the
puller. It did not reproduce in two shorter workloads.

Two delays are open, both with f replicas of every group silent: a peak when they return, and a few requests that take
over 4 s after a cut. Two changes were tried together and reverted, because neither figure improved:

| Change | Aimed at | Before | After |
|---|---|---|---|
| A substitute stops only after the returning puller has pulled for 500 ms | p99 of the second of the return | 864 and 522 ms | 905 and 602 ms |
| The timeout of an attempt at a suspected member ignores the inflated latency estimate | p99 of the second of the cut | 4,178 ms | 4,424 ms |

## Partitions

| Option | Result |
|---|---|
| A relay in the parent process | Two descriptors per connection in one process, and an extra hop for all traffic of any workload with a partition. Clients bypassed it |
| A socket filter that drops packets | Not built: it needs Linux, and drops only incoming packets |
| The node stops reading, writing, accepting and closing its sockets | Chosen. Keep-alive timeouts and redials run as in a real cut. 120 of 420 replicas were cut off without running out of descriptors |

The parent sends the request over a socket pair and waits for the acknowledgement, because the checker needs to know
when the cut began. That costs a thread per replica, so `enable_partitions` is off unless a workload has a partition.
Cutting the clients too is what exposed the late "unavailable".

## Restart time

The replay takes about 2 s of CPU time per minute of Beryl's peak. Its profile is flat: the top symbol has 7%. A kill
12 s into a run showed 1.6 s and hid the worst case, so the workload now kills at four points of the checkpoint interval,
and the last takes 2.5 s with a core per replica. Halving `flush_log_bytes` would halve that and double the number of
checkpoints at any load. It was not tried.

## State sync

It met its targets without a change. `max_bytes_per_s` is off by default, because the group tolerates one fault less
until a sync ends. It exists to protect a shared link, and to make the log overtake a sync in a test.

Two measurements were wrong at first. "Commits resume after 972 ms" for a wipe included the time to delete 5 GB. And a
test of flat disk use grew by 50 MB per round because its method returned the 256 KiB that it replaced: outcomes are
retained for 5 minutes, so the state was not constant.

## Random workloads

62 runs drew 3 to 9 overlapping faults of every kind and scope, for 1 to 3 groups of 1 to 13 replicas. About 40% had
payloads up to 512 KiB. None had a violation, an unanswered operation or a replica that exited. They ran on starved
cores, so their latencies say nothing.
