# The time from the start of a block to its header

**Problem.** On the fleet, version 4 executed a block in 2.4 ms at 1x, 6.6 ms at 5x and 15 ms at 10x. So about 1.7 ms seemed to be a fixed cost that could be
removed. **That guess was wrong, and the gain is small:** the changes here save about 5% of execution, and a member that is behind saves a further fifth.

## Measuring

The `beryl` example with 60 groups and 25, 200 or 555 operations per block takes about 1.1, 4.5 and 11 ms. Its executors evict each other's data from the CPU caches,
and its profile matches that of a running replica. It had inherited the state check of the tests, which is now off. All figures are CPU time on a loaded virtual
machine with an Intel Xeon, with thin LTO unless stated.

A replay of a recorded log was the first plan. On the loaded host, `one_of_60.toml` fell seconds behind at 1x, with version 4 too, so its blocks were not those of a fleet.

## The fixed cost

| Block, without LTO | µs | After 8 MiB of other writes | After a sleep of 5 ms |
|---|---|---|---|
| Empty | 27 | 41 | 61 |
| 1x | 878 | 930 | 1,090 |
| 5x | 4,280 | 4,182 | 5,499 |

The phases, the tables and the status cost a block under 0.1 ms, and so does cold code. The intercept of the fleet's line has other causes:

- **Streams.** A block at 1x has slices of 29 groups, and one at 5x of all 59, so that cost stops growing. Induction, the closing of messages and the heads took 21% of a block at 1x, and 10% at 5x.
  [The data path](data-path.md) has the changes to them.
- **First accesses.** In a small block, nearly every transaction is the first of its service, of its destination and of its module.
- **Workers are no cause.** Four replicas on four cores get one thread each.

## The cost per transaction

Callgrind counted 443 runs of guests in a block at 5x, with 4 groups and an instruction cache of 32 KiB. SHA-256 is left out of the instructions, because it runs in software there. Each turn was timed, because Valgrind is slow.

| Per block, thousands | Instructions of the host | Its misses of the instruction cache | Instructions of guests | Their misses |
|---|---|---|---|---|
| `fe9d73c5` | 9,300 | 437 | 5,391 | 175 |
| `bd435259` | 9,390 | 456 | 6,592 | 224 |
| That, with the changes to timers, queries, records and tasks below | 9,220 | 439 | 6,592 | 226 |

A run passes through about 1,500 cache lines of code, three times the instruction cache. The code of `ssc-execution` has about a quarter of all instructions, and guests have two fifths.
No line of that crate has more than 2% of the time, apart from its calls of the state tree and the streams.

## What the bug fixes cost

**The accounting, the bounded phases and the checks added about 1% to the instructions of the host, and 4% to its misses of the instruction cache.** Both are won back, and no bound has changed.
The rest of the difference is guest code, which has lost the optimizing compiler: its share of the samples rose from 21% to 26%.

| Time relative to `fe9d73c5`, %, three runs | 1x | 5x | 10x |
|---|---|---|---|
| `bd435259`, 20 groups | +11.9, +7.8, +9.0 | +13.6, +14.2, +10.8 | |
| `bd435259`, 60 groups | +5.2, +8.3, +5.9 | +5.5, +6.7, +12.0 | +4.2, +12.9, +13.8 |
| About `a8cf67e9`, in the same runs | -2.0, -0.2, +2.8 | -0.6, +1.2, +8.8 | -1.9, +0.2, +7.5 |

The last row includes the first changes to the baseline compiler and to the data path.

## Changes

The first rows are from [random switches per block](../experiments/block-switches/README.md), with a standard error of at most 0.2%. The first round ran twice.

| Change, by itself | Saved at 1x, % | At 5x | Kept |
|---|---|---|---|
| The open messages to the destinations of a transaction are prefetched | 1.1, 0.8 | 1.2, 1.2 | Yes |
| The allocator prefetches all of its next block, instead of one line | 0.8, 0.8 | 1.0, 0.5 | Yes |
| The open responses to the sources of a block are prefetched | 0.7, 0.4 | 0.6, 0.1 | Yes |
| Requests and service records are prefetched | 0.6, 0.6 | 0.5, 0.4 | Yes |
| The messages of slices are prefetched | 0.2, 0.4 | 0.2, 0.2 | Yes |
| A write prefetches its row, or a turn prefetches the end of its page | -0.4, -0.5; -0.3, 0.2 | 0.1, 0.3; -0.2, -0.1 | No |
| A query prefetches its storage version | -0.4, -0.4 | 0.1, 0.1 | No |
| Second round, without LTO: the allocator refills 8 blocks at once | 0.3 | 0.5 | No |
| Prefetches go to the second level; the buffer of the write digest, replies, or each response buffer are prefetched; a payload is shared once instead of twice | 0 to 0.3 each | -0.1 to 0.2 each | No |
| Pages are prefetched two turns ahead, instead of 16 at once | -0.4 | -0.5 | No |
| The row index of a page is not prefetched, as a control | -1.3 | -1.6 | No |

The other changes alter types, so whole builds took turns on one core, with a noise of about 1%. Each row includes those above it, and the second also has the prefetches of requests, records and written rows.

| Change | Saved at 5x, 12 groups, % | 40 groups |
|---|---|---|
| A transaction allocates its timers and waits only if it has some | 0.6, 0.7, 1.2 | -0.3, -0.6, -2.2 |
| Service records keep the hash of their name; smaller planned reads; no table for the first query after a write | 0.9, 0.0, 1.9 | 2.0, 1.7, -0.3 |
| Boxed calls and requests in tasks, without the pool of lane buffers | 1.8, 0.8, 1.9 | 2.1, 2.0, -1.2 |

Boxes might have cost replicas with workers. With four threads and 1,100 operations per block, the serial thread took 12.3, 11.8 and 10.7 ms before,
12.2, 11.8 and 10.5 ms with these three rows, and 11.8, 11.4 and 10.3 ms at about `a8cf67e9`.

Most stalls in the profile are at an atomic operation, or at a load of a value that was just stored. Both wait for an earlier store to cold memory, so the
remedy was a prefetch somewhere else. Removing instructions gained about half of what their count predicted.

## Members that are behind skip queries

A certified block needs no reply tree on a member without waiters and subscribers. Without queries and reply tree, a block takes **15% less time at 1x, and 19% less at 5x** (without LTO).
That had needed a lag of a second, and then of 200 ms. Now it applies to each block whose certificate precedes its execution, which concerns the slowest members, once the standby has sent their clients elsewhere.

A waiter that arrives meanwhile is answered by the block that has its own batch. A lease that an ancestor grants meanwhile ends, and its subscriber continues with a new grant.
The tests in `replica/tests/lagging.rs` count the queries. As a cost, such a member does not check the reply root of that block, and its counters and its hot services lack those queries. The balancer takes the median of the members.
The effect on a fleet was not measured by itself.

## Not built

| Design | Reason |
|---|---|
| Applying writes after the header | The memtable and the row cache are about 5% of a block in the steady state. The fleet is bound by CPU time from 5x on, which this does not save, and it needs a second job per block |
| Running queries on the parent's state, when their batch arrives | It moves a fifth of a block before the vote, which is on the critical path too, and changes results |
| Prefetching code at the start of a block | Cold code costs at most 50 µs, in the first table |
| A cheaper clock for [slow services](slow-services.md) | Timing every turn costs 4.5% of a block with 700 operations, but only for a second after a block that exceeds its fuel by 30 ms |

## What stands in the way

Guest code is a quarter of the time, and its entry, reset and imports a tenth. A delivery takes about 8,500 instructions in the guest, and a read of a feed about 38,000, in
functions that [were already tuned twice](guest-cost.md). Hashes, the state tree and streams take another fifth. The remainder is flat, and three rounds of work on it have now gained
a few percent each. A large gain needs fewer executions of each operation, as with attested queries, or better guest code.
