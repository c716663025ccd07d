# The cost of a call

## Problem

Posts make about 90% of Beryl's calls. The goal was to halve the time from a guest's call to its resumption. **That was
missed: a post is 12% cheaper, and a chat 9%.**

A post on 20 groups spent about 16% of its time in guest code, a fifth in storage and two fifths on the path of its calls. Most of
the last were misses of the CPU cache on data that an earlier block had left: queues 11%, credits 5% and slots 5%. Encoding and
decoding took 6%.

## Measuring

`scripts/compare_executors.py` lets builds of the `beryl` example take turns on one core, one round of blocks each. Identical
builds differ by up to 1.4%, and by 3.8% at a load average of 80. Each figure is the percentage of `execute_block` saved in one
of three runs, with 4 or 8 groups on a shared virtual machine, without LTO. A change by itself is the difference between two
successive builds. No running cluster was compared.

| Change | `post` | `chat` | `peak` |
|---|---|---|---|
| The usage of the destination group decides a credit, and the maps of callees are updated in batches | 5.2, 5.2, 3.8 | 0.9, 1.9, 2.0 | 2.5, 3.0, 4.1 |
| Replies of up to 22 bytes inside their slots | 1.7, 1.3, 2.3 | 1.5, 1.3, -0.8 | 1.7, -0.3, 1.6 |
| Queues indexed by number, and their reused memory prefetched | 3.8, 3.7, 3.6 | 3.2, 3.7, 3.4 | 2.4, 4.2, 2.5 |
| Invocations prefetched before responses and resumptions | 2.0, 0.8, 2.1 | 4.6, 5.4, 6.4 | 0.8, 1.5, 2.1 |
| **All of these** | 11.9, 12.1, 13.2 | 7.1, 9.9, 10.0 | 6.3, 8.8, 6.4 |

All of them save 6.7 to 7.9% on `transfer`, 8.3 to 11.1% on `hot_room`, 3.6 to 5.3% on `set_profile`, nothing on `read_feed`, and
7.2 to 8.3% on `peak` with 20 groups. A post to 10,000 feeds took 105, 88 and 99 ms before, and 94, 106 and 90 ms after.

A rollback with 50,000 suspended invocations, none of which it changes, took 72, 60 and 56 ms. It now reads only the changed
ones, and takes 1.1, 2.0 and 1.8 ms.

## Designs that were not built

Typed memory for short-lived records was expected to be the largest gain. Builds that simply omit the writes bound it. A real
design would add an undo log, a digest and the writes at each checkpoint.

| Omitted | `post` | `chat` | `peak` | `peak`, 30 groups |
|---|---|---|---|---|
| Invocations and their deltas | 2.4, 2.6, 1.7 | 5.6, 5.0, 6.1 | 4.0, 2.1, 3.1 | 2.9, 1.3, 2.9 |
| Segments and the two states of each pair of streams | 1.8, 2.7, 1.2 | 3.3, 2.7, 3.3 | 1.3, 2.2, 1.1 | 5.1, 1.6, 2.2 |

The example delivers all remote responses of a post in one block. A real network spreads them, which adds deltas.

A fan-out as one call per group has little to combine. The 22 targets of a mean post lie in 18 of 60 groups, and a stream
message already holds all calls of a block to one group, with the caller and the payload once.

## Tried, without a gain

- Cloning an inline name with one aligned copy.
- Together: validating a name in one pass, comparing payloads in the open message instead of keeping a clone, and omitting
  one of the two credit maps.

## The stream exchange

A certificate steps every changed peer group before the next batch is built. A table of ranks, and no frontier for streams that
the replica does not pull, shortened a step from 0.80, 0.48 and 0.56 µs to 0.25, 0.29 and 0.32 µs (`measure_streams`, 60 groups).
The snapshot now holds the newest messages, so a slice needs no state read and a block copies no segments.

That saves about 15 µs of a block cycle of 17 ms, and cannot move the latency of a fleet. The exchange was 1.4% of the samples
of a run with 30 groups on one host. By reading, a hop between two groups waits for:

| Wait | Message delays | To remove it |
|---|---|---|
| The certificate reaches the server | 1 | The leader serves, but its packets are what [limits a group](fleet.md#second-pass) |
| The slice reaches the puller | 1 | |
| The next certificate of the destination | 3 on average | More blocks per second, which [did not help](fleet.md#variants) |
| The batch reaches the leader | 1 | The leader pulls, with the same drawback |
| The proposal, the votes, the lock and the shares | 4 | |

No timer is on that path unless the leader paces. Its length is the number of messages times their delay.
