# Block slowdown: slow queries, and many slow services

**Status.** Built in `1c5fea3c`, and [removed](#why-it-was-removed).

**Problem.** The reports of [slow services](slow-services.md) cover neither queries, nor more than 16 services, nor those below 10 ms per block. Their blocks use all fuel at 3 to 10 ns per unit.

**Design.** Members report the duration per fuel of their last full block, and the group divides `max_block_fuel` by it in every rule. The wrong guess was that the scheduler then behaves as with a lower configured limit,
and displaces no neighbour. The leader then keeps two blocks in flight, as for slow reads. Waits for the disk do not count, because a chain of reads would shrink the budget and not the block.

## Measurements

`experiments/cold-reads` with 200 services, whose `read_rows` was replaced by dependent loads in 4 or 16 MiB. One service alone held a neighbour for at most 0.5 s, so it needed no change.
The builds alternated with a raised priority, at a load average of about 100 on 32 cores. A cell has the neighbour's p50 / p99 in ms over 8 s from the start of the flood.

| Load | Request | Before | After |
|---|---|---|---|
| 16 clients, queries with 300,000 loads | Update | 573 / 985, 554 / 1,428 | 265 / 1,839, 248 / 1,026 |
| 200 timers with 20,000 | Update | 651 / 2,082, 709 / 3,370 | 856 / 2,581, 696 / 1,238 |
| 200 timers with 90,000 | Update | 2,645 / 6,694, 1,275 / 2,789 | 1,048 / 4,190, 1,195 / 2,448 |
| 64 timers with 300,000 | Query | 1,555 / 3,476, 4,127 / 8,933 | 676 / 1,698, 396 / 1,328 |
| | Update | 2,386 / 5,326, 4,714 / 8,926 | 3,302 / 6,181, 4,124 / 6,721 |

A first version left blocks 100 to 200 ms and all blocks in flight. At a load of 150, it lowered the median beside the queries from 1,566 ms to 376 and 572.

**Cost.** The flooding queries ran at 62 and 69% of their former rate. The rates of the timers changed by -24 to +28%.

## Limits

- The first blocks precede the report, which is the p99 above.
- Below 2 ns per fuel nothing changes, and a request waits for about four blocks of up to 200 ms.
- An update waits for one task of each service whose virtual time equals its own, which is [cold-awaits](cold-awaits.md#services-that-start-together).

## Why it was removed

It [got the queries of a neighbour refused](bugs/plumb-1-block-slowdown-refuses-queries.md), also long after its cause. That is worse than the delay that it shortened.
Its gain was small: of the eight medians of updates above, three fell to less than half, and five changed by -13 to +38%. Their p99 stayed above a second. Only the queries beside 64 timers gained more.

| Repair, not built | What stands in the way |
|---|---|
| Dividing `max_query_fuel` too | A query that succeeds alone would fail beside a slow neighbour |
| Leaving the queries their whole budget | Slow queries had the only consistent gain for a neighbour's updates |
| A divided budget with one full query per service | Four slow services fill a block as before, and a light service still has a share of one query |
| Ending it unless the demand fills an undivided block | It repairs only plumb-2, and the fuel of a refused query is unknown |

## Beryl's mix on one core

A build without the slowdown logged the fuel, the duration and the read fuel of each block in four runs of `experiments/one-host/measure.py one_core`.

| Load average | Goodput at 80,000/s | Blocks of 4 replicas | Full ones | Would start a slowdown | With a read fuel of the member | Of the group |
|---|---|---|---|---|---|---|
| About 100, twice | 5,000 and 5,300 | 2,844 | 0 | 0 | 0 | 0 |
| 28, twice | 57,300 and 43,300 | 9,964 | 8, at up to 0.44 ns per fuel | 0 | 12, up to 9,945 | 0 |

So neither the slowdown nor the floor of the read fuel limited that workload.
