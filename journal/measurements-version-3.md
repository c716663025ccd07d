# What the fixes of version 3 cost

Three alternating runs each of version 2 (`715f12d`) and version 3, built with `--profile quick`, on an otherwise idle AMD EPYC machine with
32 cores. No run had a violation or an unanswered operation. Each bug's file has its own cost, such as slower guest code and more fuel.

## At a low rate

`ssc bench workloads/beryl_peak.toml --groups 3 --replicas 4 --duration-scale 0.3` offers 4,500 operations/s, at which the fixed cost of blocks dominates.

| Commit | Replica CPU per operation | p99 of `transfer` |
|---|---|---|
| Version 2 | 1,553 to 1,582 µs | 27 to 30 ms |
| `432a4ce` | 1,590 to 1,607 µs | 28 to 29 ms |

## At saturation

```sh
ssc bench workloads/peer_mix.toml --groups 1 --replicas 7 --replica-cores 0-6 --rate-scale 84 --duration-scale 0.4
ssc bench workloads/beryl_peak.toml --groups 4 --replicas 7 --replica-cores 0-27 --rate-scale 15 --duration-scale 0.2
```

They offer 42,000 and 90,000 operations/s for 12 s, beyond the latency objective of both versions.

| Workload | Figure | Version 2 | `a17852f0` |
|---|---|---|---|
| `peer_mix` | Updates/s, in thousands | 31.9, 32.7, 33.6 | 34.5, 23.6, 27.1 |
| `beryl_peak` | Operations/s, in thousands | 89.2, 89.1, 89.2 | 84.3, 83.3, 84.4 |
| `beryl_peak` | Replica CPU per operation, µs | 278, 276, 275 | 304, 309, 305 |
| `beryl_peak` | p50 of `transfer`, ms | 396, 411, 357 | 658, 700, 652 |
| `beryl_peak` | Refused transfers, of 14,343 | 0, 0, 0 | 559, 738, 528 |
| `beryl_peak` | Peak replica memory, MiB | 181, 180, 176 | 199, 196, 202 |

Beryl takes 9 to 12% more CPU per operation, so it saturates earlier. The median of `peer_mix` is 17% lower, but its runs spread by more than that.

## Backups

One group of 4 held 3,000 values of 100 kB, which make a backup of 288 MiB. `ssc backup create --max-bytes-per-s 2GB` wrote to a local directory twice.
The second backup shares its files with the first, and version 3 reads them to verify them, here from the page cache. S3 was not measured.

| Backup | Version 2, s | `f477c184`, s |
|---|---|---|
| First | 0.84, 0.62, 0.60 | 0.65, 0.65, 0.62 |
| Second | 0.17, 0.16, 0.17 | 0.36, 0.36, 0.30 |

## A third of the groups without quorum

`ssc bench workloads/lost_quorum.toml --groups 30 --replicas 1 --rate-scale 0.5` ran once at `658eb71c`, beside other work, and was valid. During the
outage of 300 s, the other groups refused none of their own operations and met the latency objective. No operation was unanswered, the peak memory
of a replica was 124 MiB, and commits resumed 1.8 s after the restart.

## Soak

`scripts/audit --soak --duration-s 1800 --max-hold-ms 2000 --concurrency 4` passed once at `658eb71c`, beside other work, without a violation. The medians of the
three thirds were 114, 119 and 118 MiB of memory and 94, 96 and 99 descriptors for the largest replica, and 84, 93 and 94 MiB for the largest directory.

At `05257259`, at a load average of 60 to 110, it had no violation but **failed** its check of trends. One of the three observed replicas had medians of
92, 103 and 181 descriptors. The other two ended at 102 and 111. Memory and disk passed. See [soak-1](bugs/soak-1-replaced-tables-stay-open.md).

A repetition without that fix passed, with up to 404 descriptors. With the fix, the medians of the three replicas stayed between 87 and 97, and the maximum was 145.
That run had no violation but **failed** the trend of its latencies: the p99 of reads was 180 to 350 ms for 15 rounds, and 930 to 1,260 ms in the last three.
The load average was then 100 to 190, and the host lost 27% of its CPU time to steal just after the run. Contention is the likely cause, but no run on a quiet host has confirmed it.
