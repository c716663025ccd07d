# What the corrections of version 4 cost together

Declared values, the new allocator, the authorization hook and the call windows were measured together, not singly. The two commits alternated on an otherwise
idle virtual machine with 32 cores of an AMD EPYC, in the profile `quick`. No run had a violation.

```sh
ssc bench workloads/beryl_peak.toml --groups 3 --rate-scale 30 --duration-scale 0.2
```

| Measure | `c0f0bd8` | `882dd6c2` |
|---|---|---|
| Completed operations/s | 70,836, 67,232, 75,186 | 82,705, 83,015, 86,348 |
| CPU time of all replicas per operation, µs | 291, 294, 262 | 243, 238, 232 |
| Refused transfers, of 21,373 | 9,743, 10,024, 9,021 | 7,729, 7,710, 7,020 |

That load saturates both. The first run of `c0f0bd8` reported itself as invalid.

## CI

`.ci/run` took 31 minutes at `c0f0bd8`. The suite of `ssc-execution` had two thirds of the Rust tests' CPU time, and a profile of three of its slow tests showed
mostly the validation and compilation of modules. Another test runner was considered, and proved unnecessary: the modules shrank, the three old releases
[build together](old-release-builds.md), and 4 of 27 expected failures remain.

| Run on 32 cores, in a fresh clone | Duration |
|---|---|
| `882dd6c2`, with the old releases in the cache, beside other builds | 7.6 minutes |
| `fec54491`, without that cache, at a load average of 90. Tests failed, so the 2 minutes of the expected failures did not run | 12.3 minutes |

## The main job on one machine

`c0f0bd8` and `84b87212` ran in turns on an idle machine with 32 cores, as `quick` builds and without the balancer, for 7 to 12 s each. No history had a violation.

| Case | Measure | Version 3 | Version 4 |
|---|---|---|---|
| 4 groups at 10x | p50 / p99 of `transfer` in ms | 214 / 443, 176 / 307, 198 / 385 | 89 / 180, 87 / 151, 91 / 156 |
| 3 groups at 40x, saturated | CPU time of the replicas per operation in µs | 282, 274, 270 | 194, 205, 203 |
| `peer_mix.toml`, 7 replicas on 7 cores, 40,000 offered/s | Updates/s | 36,551, 37,716, 25,878 | 38,223, 37,229, 36,405 |

So the first meets its target of 0.6. The goodput per core is 1.3 to 1.5 times the released one instead of 1.6, and the capacity for `peer_mix.toml` has not changed measurably.
