# Timers behind a backlog

## Problem

A block fires 2,048 timers, in one order for the whole group. Behind a million due timers of 667 services, a neighbour's sleep of 10 ms took 10 s.
The scheduler is fair, but it sees a timer only once that has fired. The floor is two blocks: one that starts the sleep, and one that ends it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Fire all due timers at once | No. One block would write a million entries, and memory would hold a queue per service |
| Keep only the first timer of each service in the group's order | The only fully fair one. Each insertion and cancellation then needs a range read, and the postponement after clock corrections needs a first timer per range |
| A separate order for services with many timers | No. A timer could overtake one of its own service |
| Search the backlog for services that have nothing earlier | Chosen. It costs nothing without a backlog, except one index record per sleep |

While a backlog exists, a block also examines the 2,048 newest due timers, and the next 16,384 after a stored cursor. In each set, the services with the
fewest timers fire first, up to 512 timers. A service is skipped if it has an earlier timer or sleep.

## Measurements

One group of 4 on a shared machine had a million timers that were due at once. Each binary ran three times, alternately. The newer one also has other changes to execution.

| Measure | `4cfead50` | `39ff72e0` |
|---|---|---|
| A neighbour's sleep of 10 ms, started 50 ms after the burst | 7.07, 6.10, 5.26 s | 0.06, 0.05, 0.06 s |
| Time until all timers have run | 7.1, 6.2, 5.3 s | 6.8, 5.8, 6.1 s |
| p99 of a neighbour's updates meanwhile | 40, 46, 35 ms | 59, 42, 45 ms |
| Resident memory | 133 to 143 MB | 167 to 176 MB |

A burst of sleeps, and the cost of their index, were not measured.

## Turns of services

The window alone left two gaps, recorded-25. So a block also [gives 128 services a turn](bugs/recorded-25-timers-wait-for-the-window.md).

## Limits

- Beside thousands of services with timers, a timer inside the burst waits for its turn or for the window, whichever comes first: up to 61 blocks for a million.
- No timer overtakes the backlog while 16,384 services have queued work.
- A sleep that version 3 has started has no index record. In a backlog, a later timer of its service can overtake it.
