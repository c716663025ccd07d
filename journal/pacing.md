# Block pacing

## Problem

A block costs each replica about 0.6 ms of CPU time, two `fdatasync` calls and a dozen packets, whatever it holds. Too
many blocks waste the core; too few add latency, five times over for a transfer. The right rate differs by a factor of
100 between 7 replicas on 7 cores and 420 on 32.

## Policies

| | Batches leave | The leader proposes |
|---|---|---|
| A. Commit timer | One interval after a proposal | After the interval, which is the smoothed commit latency |
| B. Vote timer | After executing, and not before the interval | After the interval, K times the smoothed prepare latency |
| C. Self-clocking | After executing a block | With the batches of all members, or G prepare latencies after the certificate |
| D. Early | As C, but on the prepare certificate | As C |

A is commit `efd9ead`, B is `85d7b8c`, and C is `d002073`. The current policy is [E](#e-batches-on-the-certificate).

## Measurements

Single runs of 2 to 6 s on tmpfs, while compilers used the host's other cores. Latencies are p50 / p99 in ms.

| Policy | `peer_mix`, 2,500/s, 7 cores | `peer_mix`, 7 cores, high load | `beryl_peak` 1x, 6 groups on 10 cores, `transfer` |
|---|---|---|---|
| A | 4.6 / 10 (a slower build) | 143 / refusals at 25,000/s (the same) | |
| B, K = 2 | 2.4 / 3.9 | 30 / 98 at 25,000/s | 170 / 274 and 147 / 259 |
| B, K = 3, G = 1 | | | 171 / 348 |
| B, K = 2, batches at half the interval | | | 111 / 182 |
| C, G = 0 | 2.5 / 4.5 | 8.4 / 61 at 27,500/s | 107 / 191 |
| **C, G = 0.4** | 2.5 / 3.6 | | 96 / 165 |
| C, G = 1 | 3.2 / 5.3 | 17.5 / 111 at 27,500/s | 106 / 175 |
| D | | | 132 / 242 |
| C and D together | | 13.5 / 62 at 27,500/s | 108 / 186 |

## What went wrong

- A's interval included execution time. One stall made a large block, whose latency lengthened the next interval.
- The first version of B let a replica send only after executing the *newest* block. A replica that was one block
  behind then starved until a 40 ms fallback. It also let the leader propose once it had as many batches as the previous
  block had, which decays to one.
- B as committed was slower than A on a shared host: on 20 groups and 32 cores the median p50 of three alternating runs
  was 294 against 169 ms. Batches that left at the end of the interval missed the proposal and waited a whole cycle.
- The premise of both timers was wrong. A saturated host was expected to need pacing, to keep run queues short. It does
  not: when replicas wait for a core the cycle lengthens by itself, and every added wait only added latency.

## The first choice

C with G = 0.4. Below capacity it spends spare CPU time on latency: 7 replicas use 3.5 cores at 2,500 updates/s. That
time is released as load rises, and an idle group still makes no blocks.

## The choice does not hold on a shared disk

All policies above were compared on tmpfs. On a real disk, with 140 replicas on 32 cores, self-clocking is worse than
the baseline's timer: the median p99 of `transfer` in three alternating runs was 2,421 against 1,345 ms. On tmpfs the
same case gave 442 against 501 ms at `a30d759`. One run with `--min-block-interval-ms 40` on a disk gave 358 ms, against 1,078 ms
without. The likely cause is that groups fill the disk's queue with `fdatasync` calls, so that every background write
becomes a stall.

Preparing log segments at random offsets, syncing background writes every 1 MiB instead of 4, and lowering the priority
of flushes (`8d8f804`) changed nothing measurable: the p99 of `transfer` at 8x on 4 groups was 466, 466 and 666 ms
against 809, 486 and 506 ms, and on 16 groups 1,005, 899 and 825 ms against 816, 760 and 808 ms.

## E: batches on the certificate

A trace of every message on 210 one-core machines showed two faults of C. The 42 batch packets of a block left right
after execution, ahead of the signature shares, so the second phase took 9.5 ms against 4.0 ms for the first. And a batch
then waited 6 to 7 ms for the proposal, while newer slices waited for the next cycle.

In E a member sends its batch on the certificate, followed by `Ready`. The leader proposes when all are ready, or half a
prepare latency after all but f are. On 420 machines the second phase fell to 5.7 ms at the same cycle of 14 ms.

The first version had no `Ready`, and waited for an estimated round trip. With a pause of 20 ms on a busy host, most
batches missed that estimate and lost a whole cycle: a read took 48 ms in a cycle of 28 ms.

## A pause that follows CPU contention

The wrong guess of the section above was the disk. One virtual disk completes about 25,000 `fdatasync` calls per second,
whether the writes use `O_DIRECT`, `O_DSYNC` or neither. The queue that mattered was that of the scheduler.

| Signal | Why not |
|---|---|
| Prepare latency above twice its minimum | It was 3.2 ms on a contended host and 2.6 ms on saturated cores of their own, where a pause only loses capacity |
| Duration of log writes | 2.2 ms contended, and 3.2 to 3.8 ms saturated |
| **Time on the run queue per time on a core** | 2.6 contended, 0.4 at low load and 0.1 to 0.3 saturated |

The leader sets the pause to the commit latency times the excess of that ratio over 0.6, at most 1. Blocks that are large
anyway get none, because under overload the pause followed the block size up to its limit.

## Log writes on the event loop

On a contended host the log thread waits for a core before the write, and the event loop again after it. The event loop
now writes itself while the mean write takes less than 1.5 ms, or up to 30 ms under contention. Writing only the vote
there, and overlapping the lock with execution, gained less.

## What each part gained

`beryl_peak` at 1x on 8-core virtual machines with one disk each; p99 of `transfer` in ms, each run listed. Variants
alternated on each machine. Identical builds differed by up to 1.7x, so only the direction of each step is reliable.

| Step | Groups | Before | After |
|---|---|---|---|
| C to E with standby | 5 | 438, 518, 734, 429, 523 | 353, 413, 688, 455, 396 |
| The pause | 5 | 413, 688, 455, 396 | 283, 423, 239, 296 |
| Inline log writes | 5 | 274, 225, 568, 375, 407, 438 | 166, 195, 287, 373, 375, 397 |
| Inline log writes | 11 | 1,610, 3,178 | 658, 1,252 |

Half the pause gave 349, 456, 250 and 296 ms at 5 groups. On 7 cores of their own at 2,500 updates/s, E lowered the median
from 8.5, 11.7 and 11.8 ms to 7.3, 8.3 and 8.4 ms on one machine. On a 32-core machine it did not.

Followers also verify the batches of a block in one call instead of six. That was not measured by itself.

## Blocks that are full of fuel

Seed 3264 at `afbe57a` missed the deadline of 120 s with 108 operations unanswered. It drew one service, a `max_block_fuel` of
34,245, a delay of 27 ms and crowded cores. The group certified 2.7 blocks/s with a pause of 100 ms after each, because the pacer
sized a block by its batches alone. Fuel now counts too, and a block that leaves a backlog counts as full.

The seed draws another scenario now, and passes with or without this change, so only a unit test of the pacer covers it.
