# Overlapping the steps of a block

## Problem

On a [fleet](fleet.md), an event loop was a third busy, and a transfer waited for nine block cycles. The guess was that overlapping
blocks would turn the idle time into lower latency.

`experiments/block-cycle` switches all replicas to the next variant every 700 ms, so the variants of one column share a run of 20 to
80 s. The fleets had hosts with four cores and four replicas, and different machines for each group count.
Latencies are the p50 / p99 of `transfer` in ms. Equal variants differed by about 2% in the p50 and 15% in the p99.

## A block at 2.5x

Medians of a trace of one group, with execution on its thread.

| Step | Duration | Of that, local work |
|---|---|---|
| Proposal to prepare certificate | 6.6 ms | Verification 0.7 ms, log write 1.4 ms |
| Prepare certificate to certificate | 7.1 ms | Log write 1.3 ms, share 0.3 ms, aggregation 0.4 ms |
| Certificate to next proposal | 7.3 ms | Applying the block and building the batch 1.1 ms, verification 0.4 ms |

Two thirds are message delays. One has a median of 1.5 ms and a 90th percentile of 3.5 ms, whatever its size, and each step waits for
the slowest of four to six members. The execution, 2 ms, is hidden. At 5x it took 4 to 7 ms, and on the event loop it had a worse
effect: once log writes exceeded 1.5 ms and moved to their thread, the vote left after 7 ms instead of 1.5.

## Variants

| Variant | 10 groups, 2x | 10 groups, 5x | 12 groups, 5x | 24 groups, 5x |
|---|---|---|---|---|
| None | 138 / 195 | 172 / 299 | 242 / 475 | |
| Log writes always on the event loop (W) | 134 / 190 | 173 / 383 | 222 / 367 | 266 / 494 |
| **Execution on its thread (X)** | | 170 / 333 | 212 / 301 | |
| X and W | 138 / 210 | 171 / 285 | 211 / 328 | 249 / 413 |
| W, batches leave with the share | 143 / 228 | 173 / 309 | | |
| X and W, the same | | | 218 / 361 | |
| X and W, batches leave after 40% of the commit latency | | | 214 / 379 | |
| X and W, batches leave with the vote | | | 231 / 519 | |
| W, broadcast votes | 142 / 220 | 183 / 335 | | |
| W, three signing attempts at once | 144 / 217 | 177 / 279 | | |
| W, a fifth of the grace period | 143 / 224 | 174 / 285 | | |
| X and W, three times the grace period | | | | 266 / 429 |
| X and W, the leader relays the batches | | | | 282 / 430 |
| X and W, a pause of 3 ms | | | | 274 / 443 |

Overlapping blocks gains nothing. It shortened the cycle from 21 to 14 ms, which saves 3.3 ms of waiting per hop, but each step got
longer, and the path from a batch to its certificate grew by about 2 ms. A local model of the network had predicted a gain of 20 to 30%.
Its delays have no long tail and its disk is free, so it is good only for reproducing faults.

Also without a clear gain: CUBIC instead of BBR; one or two followers that carry all streams and clients (5% at 1.5x); and huge pages
for the heap, where replicas on the same hosts used the same CPU time with and without them.

## Choice

- Execution gets its thread while it takes over 1 ms and the replica is under 50% busy. With 7 replicas on 7 cores, the thread
  raised the median from 4.9 to 5.9 ms at 2,000 updates/s, and from 15 to 22 ms at 12,000 operations/s. The first limit, 70%, still gave
  20 ms there. The table below was measured with it.
- A follower verifies the small batches once all members that are not on standby have sent theirs. It had also waited for those on
  standby, so the verification came after the proposal.

| 24 groups | 2.5x | 5x, three runs | 10x |
|---|---|---|---|
| Neither | 177 / 253 | 270 / 458, 237 / 378, 244 / 346 | 442 / 649 |
| The execution thread | 174 / 250 | 262 / 472, 230 / 344, 233 / 331 | 486 / 742; 444 / 714 without the limit of 70% |
| Both | 169 / 240 | 228 / 328 in the third | |

The loss at 10x is from one run of 20 s, and its cause is not known. Nothing was refused. On a faster fleet of 12
groups and with the limit of 50%, the thread changed nothing: 170 / 254 against 171 / 254 at 5x, and 254 / 359 against 250 / 366 at 10x. It
helps only where machines or disks are slow.

The three runs at 5x also removed the terms of the standby, in this order on one cluster. The first had neither the standby for
slowness nor resignations, and directly followed the deployment. The second had only the standby. The third had both, and 14
resignations gained nothing at the median. They stay, because they matter only if the slow leader is that of the hottest group, as
in the [second pass](fleet.md#second-pass).

## A member that resumes after a pause

For 3 s after f paused members resumed, the p99 over all classes rose from 180 to 330 ms. They had read the certificates of the
whole pause before the batches, and remembered only 256 certified batches. So they pooled the rest and offered them to the leader, which
ordered them again. Each follower then waited for its fetch delay, and the block rate fell to a third.

A replica now remembers certified batches for 5 s, and offers none while it lacks certified blocks. With two groups on the modelled
network, the p99 of the three seconds after the resumption was:

| Before | After |
|---|---|
| 305, 414, 274 | 165, 126, 121 |
| 231, 209, 209 | 173, 131, 124 |
| 266, 326, 172 | 172, 121, 124 |

During the pause itself the p99 on 12 groups was 170 ms instead of 140, because every remaining member must vote and sign. Streams
through a paused member still stall for up to 1 s.

## Many groups on one host

With 6 groups on 10 cores, three block rates give a fixed cost of 1.6 ms per block and replica, and 72 µs per operation. That is
nearly three times the cost at saturation, presumably because each block starts with cold caches. So the operations take 70% of the CPU
time, and no pacing can reach the objective.

| 20 groups on 32 slow cores | Median of `transfer`, three runs |
|---|---|
| None | 806, 519, 504 |
| Half the pause, and three times the grace period | 782, 470, 506 |
| Three times the grace period | 968, 520, 558 |
| The leader relays the batches | 789, 474, 513 |
| Only the leader's connection wakes a follower during a block | 912, 466, 557 |

None was kept, nor `SCHED_BATCH` or a longer time slice, which changed nothing on 6 groups.

## Low load and overload

At 2,000 updates/s a cycle takes 2.6 ms: 0.9 ms for two log writes, 0.25 ms for the execution, 0.2 ms for the share, and the rest for
verification and messages. The event loop is occupied for most of it. None of seven variants lowered the median of 4.9 ms.

The goodput of `peer_mix` had seemed to fall under overload, but those runs raised the load over time. Alternating 50,000 and 90,000
offered updates/s gave 22.0, 24.3, 25.7 and 26.4 thousand per second in one run, 35.4, 36.3, 31.3 and 28.4 in another, and 26.9, 29.9, 36.7 and
31.5 in a third. The mean is 29.7 at the lower load and 29.5 at the higher one, and no view changed.
