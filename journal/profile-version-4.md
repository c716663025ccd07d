# Where the CPU time of version 4 goes

**The targets for CPU time were missed.** On an idle host with 32 cores, `c0f0bd8` and `1093bda9` alternated three times as `quick` builds.

| Case | Version 3 | Version 4 | Ratio | Target |
|---|---|---|---|---|
| `one_of_60.toml` at 10x, cores per hot replica | 0.87, 0.82, 0.80 | 0.71, 0.72, 0.70 | 0.86 | 0.6 |
| `peer_mix.toml` on 7 cores, mean goodput at 40,000 to 95,000 offered/s, thousands | 23.7, 29.7, 23.8 | 32.3, 29.5, 36.4 | 1.3 | 1.6 |
| `beryl_peak.toml`, one core per replica, thousands/s | 27, 40, 35 | 51, 48, 50 | 1.5 | 1.6 |
| The same, four cores per replica | 89, 99, 89 | 103, 97, 102 | 2.0 times one core | 3 |

## The hot group

The first row is 22 µs per operation. The table splits that by the shares of a follower in two profiles of `one_of_60.toml`. Both are from a crowded host at 3x, where the
group refused some requests, so costs per block probably weigh too much. A sample counts for its own function. The [profile of version 3](main-job-levers.md) had no row for copies, so only
large differences mean anything.

| Component | Shares, % | Version 4, µs | Version 3, µs | Roofline, µs |
|---|---|---|---|---|
| Kernel, TLS and transport | 22.3, 23.1 | 5.0 | 1.7 | 0.45 |
| Signatures of requests and slices | 13.3, 13.4 | 2.9 | 3.6 | 1.6 |
| Copies, comparisons and allocation | 13.0, 12.2 | 2.8 | In the other rows | |
| Hashing and codec, with those of streams | 12.2, 12.1 | 2.7 | 1.1 | 0.37 |
| Scheduler and bookkeeping | 10.5, 10.6 | 2.3 | 5.4 | 0.8 |
| State tree and row cache | 7.1, 7.1 | 1.6 | 3.0 | 1.0 |
| Guest code | 4.8, 5.3 | 1.1 | 5.3 | 1.2 |
| Streams | 4.3, 4.9 | 1.0 | 2.0 | 0.65 |
| Guest entry, reset and imports | 3.6, 3.7 | 0.8 | 2.3 | 0.6 |
| Consensus, log, replies, event loop and the rest | 9.0, 7.6 | 1.8 | 3.7 | 1.1 |
| **Total** | | **22** | **27.8** | **7.8** |

## The cause of each miss

- **`one_of_60.toml`.** Guests, execution, state and streams are now a third of a follower, and guest code is near its roofline. Packets, signatures, hashes and copies are three fifths, and much of
  that is per block or per slice. The group [clocks itself](pacing.md), so it spends saved time on more blocks. At 8x on the idle host, a follower already used 0.69 cores, and the leader 0.83.
- **`peer_mix.toml`.** In one profile of a saturated group on the crowded host, signatures took 22% of a follower, and the kernel a sixth. Beside those, guest code (5%) and `memmove` (6%), no function
  has 3%. Signatures are [near their floor](proposal-attestations.md) of f + 1 verifications. Refusals cost too: goodput falls from 38,000/s at 50,000 offered to 29,000/s at 95,000.
- **Four cores.** One core gained 1.5 times, and four cores only 1.1 times. The four replicas use 11.5 of their 16 cores, at 34 blocks/s instead of 45. The [serial thread](parallel-execution.md)
  is the likely limit, but it was not profiled in version 4.

[Removing copies](flat-profile.md#copies-purges-and-the-clock) gained nothing. The largest remaining gain is the [profile-guided build](release-builds.md#version-4), which none of these figures includes.

**Attestations for the leader's batch of slices** were not measured. If slices are half of its signatures, they would save each of four followers about 6%, and the leader
nothing. But the proposal directly follows that batch, so every quorum would wait for one more message.

## Features that the main job does not use

The functions of external calls, signals, plain HTTP, randomness, recurring timers and erasure have 37 of 47,184 and 45 of 51,683 samples of the seven replicas, which is
**under 0.1%**. The largest are `EmptyRanges::exclude_key` and `wake_signal_waiters`. They were selected by name, so a check that is inlined into another function is not counted.
