# The load generator

## Problem

The generator has to offer 100,000 operations/s from 4 cores with a p99 send lag below 10 ms, also while the cluster is
overloaded or down, and must not distort what it measures.

## Measurements

`ssc bench workloads/beryl_peak.toml --groups 3 --replicas 1 --rate-scale 23` offers 103,500 operations/s, which is more
than the three replicas served. The generator had 4 cores of a 32-core host whose load was 50 to 110, so the figures
show only large differences. One line is one run.

| Version | Generator cores | p99 send lag |
|---|---|---|
| One task per operation; a declined request resent every 30 ms for half its objective | 1.7, shared with builds | 1,621 ms |
| Resends pause under sustained overload; threads and wake-ups sized by the rate | 2.1, shared with builds | 738 ms |
| The same, on cores shared with a low-priority job | 2.5 | 713 ms |
| One task for all operations that are due together | 2.4 | 15 ms |
| The same | 2.8 | 34 ms |

With one task per operation the lag grew steadily, context switches and wake-ups were 17% of the profile, and the thread
that follows the schedule alone took 46% of a core. The 10 ms at this rate are not yet shown; it needs an idle host. At
6,400 operations/s the p99 send lag was 2 ms.

## Choices

- **Fail fast.** A client that retries until the expiry keeps a backlog after an overload, and the recovery time would
  measure that backlog. The generator resends a declined request three times within 140 ms, and then counts it as refused.
- **Priority.** The generator's threads take a nice value of -15 where that is permitted. With scheduler autogroups it
  only helps against processes of the same session, which include the local replicas.
- **Shards meet in the cluster.** They need no channel of their own and no synchronized clocks.
- **Preloading sends real data.** Generating it inside the services would halve the disk writes, but put benchmark code
  into the example. One replica took 26 to 59 MB/s on the loaded host, and its event loop was the busiest thread.
