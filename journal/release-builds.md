# Release builds

## Problem

The profile of a replica is flat, so no change to one function gains much. The compiler can improve all of them at once.

## Measurements

The three binaries ran at the same time on an otherwise idle 32-core AMD EPYC virtual machine, each as a group of 4 on
4 cores with its data in memory. Their cores rotated between the three runs. Each run offered about three times the
capacity for 12 s. The builds also ran at the same time.

| Build | `peer_mix.toml`, updates/s | `beryl_peak.toml`, operations/s | Build time | Binary |
|---|---|---|---|---|
| Thin LTO, 16 codegen units | 17,400, 18,400, 18,100 | 20,500, 23,400, 19,400 | 207 s | 63 MB |
| Fat LTO, 1 codegen unit | 18,000, 19,100, 18,800 | 20,900, 25,700, 21,300 | 606 s | 44 MB |
| That, guided by a profile | 19,900, 22,300, 21,300 | 24,500, 28,600, 24,300 | 839 s | 39 MB |

## Choice

Fat LTO gains 2 to 10%, and is the release profile. The profile `quick` keeps the shorter build.

A profile gains another 10 to 17%, but needs an `llvm-profdata` of rustc's version and a training run, so
`scripts/build-release` makes that build. No profile is committed, because it would be stale after each change. Both
measured workloads are also in the training mix, at other rates and with two groups; other workloads may gain less.

## Version 4

`scripts/build-release` ran unchanged at `aa20019e`, in 34 minutes on a crowded host. Three followers of one group of 7 then ran its binary, and the other members a `quick` build of
`0d62572e`, so all executed the same blocks. The table has the mean CPU time of a follower in 14 s, at 7,000 to 7,500 offered operations/s and a load average of about 90.

| Workload | `quick`, s | `scripts/build-release`, s | Saved, % |
|---|---|---|---|
| `peer_mix.toml` | 1.56, 2.36, 2.22 | 1.44, 1.80, 1.80 | 8, 24, 19 |
| `beryl_peak.toml` | 2.42, 2.94, 3.31 | 2.23, 2.36, 2.69 | 8, 20, 19 |

That includes the gain of fat LTO. Two separate groups on the same cores gave no usable comparison there, because their goodput differed by up to three times.
