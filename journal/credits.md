# Credits

## Problem

An accepted call may never be dropped or rejected for load, so all backpressure must act at the sender, without a round
trip. The windows must be large enough that a 1 s stall at peak refuses nothing, from 2 to 142 groups. They must also be
divided so that a hot or stalled callee, or a heavy caller, does not take the credit of others.

## Schemes compared

`cargo test -p ssc-messaging --test credits -- --nocapture` runs a queueing model of one source group: 10 s, a 150 ms round
trip, constant rates. It is a model, not a cluster. Only the last scheme is production code. The cells are the percentage
of the named calls that is refused.

| Case | Constant windows (256 per callee, 1,024 per group) | Budget divided by the group count | The same, with a reserve for idle callees | Divided, with dynamic thresholds |
|---|---|---|---|---|
| 20,000 calls/s to one room and a 1 s stall, 2 groups | 92.2 | 0 | 0 | 0 |
| The same, 6 groups | 61.1 | 0 | 0 | 0 |
| The same, 60 groups | 3.9 | 0 | 0 | 0 |
| 10 times Beryl's calls in that stall, 2 groups | 44.2 | 0 | 0 | 0 |
| 200 calls/s to a neighbour of 8 stalled callees, 60 groups | 97.5 | 89.2 | 86.2 | 0 |
| 50 calls/s from light callers, beside a caller at 5 times the callee's capacity | 99.6 | 97.8 | 97.8 | 0 |

- Dividing a budget by the group count fixes the stalls: with few groups, each source sends a larger part of the load.
- The reserve alone gains only 3 points. It gives a neighbour one open call, which is 7 calls/s at this round trip.
- Dynamic thresholds fix both fairness cases. A holder gets credit only while it holds less than a multiple of the
  *unused* part of the window, so some part always stays free. They need no count of active users.

The factor is 1 for callees and 4 for callers. With 1 for callers, a single producer could use only half of a window.
The reserve stays, for a fan-out to more callees than the window has credits.

Credit that the receiver grants was not built. It would lend an idle source's share to a busy one, but it needs messages
and state per (source, callee), and a first call would wait for a grant. The price of static division is that one source
among 60 can have only 1,093 calls open to one callee, about 7,000 calls/s at 150 ms.

## Decisions that were reasoned, not measured

- **The ledger is not stored.** It is a sum over the open calls, which the invocation records already list. Storing it
  would add up to three writes per call. A restart or a rollback scans the invocations instead; see `execution-state.md`.
- **A credit is released when the response arrives,** not when the invocation resumes. Otherwise a join of one call to a
  dead group and 99 to healthy ones would hold all 100 credits.
- **The acknowledgement timeout restarts after a gap in the sender's own blocks.** Block time jumps after an outage, and
  the first block would otherwise refuse calls to every group. A gap alone cannot tell an outage from idleness, so a
  group with unacknowledged messages makes a block every second until it has marked the peer unavailable.
- **A successful wait reserves its credit.** A plain wake-up could lose the credit to an invocation that runs first, and
  the order of waiters would mean nothing.

## With real processes

These runs had 59 source groups of one replica on a loaded host, and a hot group of 7 on one core each. The commands are
in `docs/overload.md`. The windows needed no change: at 400,000 calls/s into one room, the smallest source got 0.84 of the
mean, and the room's queue peaked at 37,671 calls and 15 MiB. All misses were outside the credits.

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| Beside 1 MiB calls, the neighbours' p99 was 9.5 s, and no request completed for 8 s | Slices went first and filled every batch | Separate limits, batches and turns in a block for slices and requests | 198 ms; the calls fell from 43/s to 31/s and 41/s in two runs |
| Beside call cycles, the neighbours' p99 was 1.1 s | A suspension's store writes cost no fuel, so blocks were long | 10,000 fuel per suspension | 710 ms, still a miss. The p50 fell from 183 to 132 ms |
| Memory grew by about 6 MiB/s under the flood | The cache kept the blocks of deleted tables, which held consumed queue segments | Evict them at each checkpoint | The peak cache of the costly-neighbour run fell from 50 to 22 MiB |

## A budget for heavy services

A profile of the hot replica under call cycles was flat: no function had more than 8%. The neighbours ran first in every
block, but a request waits for about three blocks, and the backlog filled each to `max_block_fuel`. Heavy services now
share a part of the block. A cap per service would not help against several of them.

| Part of `max_block_fuel` | Call cycles: neighbours' p50, p99 | Cycles answered | Room flood: neighbours' p50, p99 | Calls answered |
|---|---|---|---|---|
| All | 171, 351 ms | 14,900/s | 131, 285 ms | 128,400/s |
| Half | | | 66, 134 ms | 108,700/s |
| **A quarter** | 36, 116 ms | 16,400/s | 35, 96 ms | 104,500/s |

These are single runs of 8 s on tmpfs, at load averages of 25 for the cycles and 85 for the flood. The quarter costs a
flooded room a fifth of its throughput, because each block verifies 59 slices and waits for two round trips. It keeps the
neighbours within the latency objective, which the whole block does not. Across distant sites it will cost more; that was
not measured.

## The tail of 20,000 calls/s was in the sources

Requests that stayed in the hot group had a p99 of 16 to 103 ms in every one of these runs. The sources have one replica
each, so no quorum hides a wait for a core or for the disk that all 66 processes share.

| Sources beside other builds | Load average | p99 of the calls |
|---|---|---|
| On the disk, at normal priority | 39 to 80; 56 to 60 | 557 ms; 281 ms |
| On tmpfs, at normal priority | 53 to 67; 60 to 64 | 89 ms; 125 ms |
| On the disk, at a higher priority | 45 to 55; 67 to 86 | 103 ms; 346 ms |

Two earlier runs, beside a build of nearly the same priority, had 4 s of latency in their first seconds, also inside the
hot group, and refused calls. Unrelated processes were later seen on the hot group's cores, but the cause was not
established. It did not recur.

## Open questions

The room's limit ranged from 86,500 to 160,000 calls/s within ten minutes on the shared host, so the 90% target for a flood
is not established. No run with a standing backlog reached 130,000/s, while one without a backlog reached 160,000/s. A
queued call is written to the state tree and read again, and a call that runs in its first block is not, so part of that gap
may be real. An idle host would tell.

## In the simulator

A wrong first guess in the simulator: a refusal between healthy groups looked like a leak of credits to the dead groups.
The case's fuel limit was so small that the relay itself was past capacity before the fault began.
