# The bookkeeping around guests

## Problem

The scheduler, service records, invocations, credits, the row cache and names took a third of an event loop. The goal
was to halve the bookkeeping. That was not shown: only the whole of `execute_block` was timed.

The profile was flat. The largest entry, `pop_task` at 3%, consisted of dependent cache misses on the queue and its task.

## Measuring

The `beryl` example ran with 2 groups and names of about 30 bytes, as a release build without LTO, on a shared virtual
machine under heavy load. The builds before and after each change shared one core. Each figure is the percentage of CPU
time saved in one such pair. `set_profile` uses no stream and no credit, so those rows show a noise of at least 2%. The
builds drift apart when one is much faster, which widens the spread of the first and the last row.

| Change, by itself | `set_profile` | `chat` | `post` |
|---|---|---|---|
| Waves of turns instead of a heap operation per task | 17, 17, 12, 7 | 12, 16, 3, 5 | 13, 13, 0, 3 |
| Service names of up to 38 bytes inline | 2, -3 | 6, 7 | 5, 8 |
| Dense service records; prefetching the queues, tasks and records of a wave | 5, 3 | 3, 1 | 5, 11 |
| The first caller of a callee inside its credit entry | 0, -1 | -1, 1 | 1, 0 |
| Encoding records once, into a reused buffer | 5, 3 | 2, 3 | 0, 1 |
| Frontiers encoded in words; only used destinations closed | 2, 1 | 1, 1 | 6, 2 |
| One record per block for the changed sizes of services | -3, 1 | 2, 0 | 1, 2 |
| All of these | 36, 17, 24, 28, 23 | 16, -5, 23, 14, 18 | 43, 4, 16, 6, 25 |

The mix `peak` saved 24, -2, 0, 5 and 1%. It ran last, so the slower build ran part of it alone, with warmer caches.

The credit entry gained nothing, and the size log is within the noise. Both were removed. The stream change aims at many groups, where it was not measured.

## Fairness

A long turn moves the scheduler's clock past the other backlogged queues, which lost that part of their share. Three
queues whose turns cost 1,000, 1,700 and 9,000 fuel got shares of 1 : 1.14 : 1.48. Equal shares had been expected. A
model of the earlier scheduler gives 1.18 : 1 : 1.77.

A backlogged queue now keeps its lag, up to its share of two blocks, and the totals differ by at most two turns. Its turns stay
one quantum long, because longer ones would delay the services that have just become active.

## Tried, and not in the code

Delivering the responses of a block in batches of 64, after prefetching their invocations, slots and credits, and
prefetching the continuations of a wave, saved 4, 1, 4 and 5% on `chat`, and at most 2% on `post`.

## Not tried

- A filter before the deduplication lookup, which takes about 1.5% of an event loop. After a restart it needs a stored
  bound on the expiries.

[The cost of a call](call-cost.md) covers typed memory, fan-outs, prefetched invocations and the stream exchange.

## Remaining profile

With 20 groups and the prefetching of responses: `memmove` 10%, SHA-256 3%, `memcmp` 2%, dropping `Bytes` 1.5%,
`push_task` 1.5%, `run_step` 1.3% and `run_turn` 1.1%. These shares include the example's own work.
