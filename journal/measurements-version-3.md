# What the fixes of version 3 cost

`ssc bench workloads/beryl_peak.toml --groups 3 --replicas 4 --duration-scale 0.3`, which offers 4,500 operations/s, built with `--profile quick`,
on an otherwise idle AMD EPYC machine with 32 cores. Three alternating runs each; none had a violation or missed the objective.

| Commit | Replica CPU per operation | p99 of `transfer` |
|---|---|---|
| Version 2, `715f12d` | 1,553 to 1,582 µs | 27 to 30 ms |
| `432a4ce` | 1,590 to 1,607 µs | 28 to 29 ms |

At this rate, the fixed cost of blocks dominates. The capacity was not measured. Each bug's file has its own cost, such as slower guest code and more fuel.
