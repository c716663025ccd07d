# The final checks of version 5

All ran on one shared machine with 32 cores, except the benchmark. They were run and judged by a model.

## Speed

`experiments/one-host/measure.py`, three alternating runs on a quiet machine. `031c2df2` lacks only the last fixes of timers on full disks, upgrades of services, the worker and the gateway.

| Case | Version 4 | `031c2df2` |
|---|---|---|
| `peer_mix`, highest step within the objective, thousand updates/s | 35, 25, 35 | 25, 25, 25 |
| Its goodput at 55,000, thousand updates/s | 39.2, 37.0, 40.4 | 33.7, 38.6, 34.9 |
| Its p99 there, ms | 1,181, 1,188, 507 | 430, 436, 446 |
| `reads`, p99 in ms | 27, 20, 19 | 24, 21, 19 |
| `4_groups`, p99 in ms | 151, 151, 140 | 149, 144, 158 |
| `one_core`, goodput at 80,000, thousand operations/s | 54.5, 49.7, 56.9 | 45.4, 53.0, 51.5 |
| Its p99 there, ms | 838, 905, 653 | 386, 463, 254 |

One saturated group is slower than in version 4. [The control of overload](overload.md) was measured to cost 5 to 10% of the goodput; no run has shown whether it explains the lower capacity of `peer_mix` too.
