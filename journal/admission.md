# Admission control

## Problem

The first limits were constants in estimated CPU time: 40 ms of waiting requests and 30 ms of uncertified batches per
replica. With 7 replicas that is half a second of work, if the estimate is right. It is not: it ignores the speed of the
host, other processes on the core, and the calls that a request causes.

All runs are single runs of 9 to 27 s with 3 groups of 7 on 7 cores, on a host with a load average of 30 to 186. Other
changes landed between them, so only large differences mean anything.

## Schemes

| Scheme | Workload | Goodput in overload | p99 of completed operations | Afterwards |
|---|---|---|---|---|
| Constant limits | `client_overload.toml`, 90,000/s | 32,900/s | 2.8 s; 4.9 s with a call | p99 still 0.4 to 0.9 s after 4 s |
| A scale that follows the delay, a quarter of the correction per batch | The same | 41,500/s | 1.3 s; 1.8 s with a call | 109 ms in the second second |
| The same | `beryl_peak.toml`, 112,500/s | 31,400/s and 25,400/s | 4.6 s at first, under 1 s from the fifth second | |
| The whole correction at once, relative to the scale at admission; excess requests are declined | The same | 27,100/s | 3.8 s at first, 1.0 to 1.6 s from the fifth second | |

The last scheme is the current one. Its run had a load average of 186, so the comparison with the one before is
inconclusive. It was kept because late batches in progress no longer repeat a correction. Neither removes the first
seconds of long delays, since the limits start at their maximum. Starting lower would also decline the backlog of a short
stall.

Reasoned about and not built:

- **Smaller constants.** They cap a group across distant sites, where the uncertified batches must cover a round trip.
- **A fixed delay target.** Distance, a slow disk or a neighbour's long blocks would drive the limits to their minimum. The
  target therefore includes a base delay, which only batches that are not full may raise.
- **CoDel on the queue alone.** Most of the delay was in uncertified batches and blocks, which it does not see.
- **A small queue while overloaded.** Its own declines would keep the replica in that mode at normal load.

## Declines that hurt other requests

The client avoids a replica that declines. That is right only if the replica is the problem, and twice it was not.

- A backlog of one service was answered with `Overloaded`, so a shared client withheld the requests for all services. It
  is now `ServiceOverloaded`. This was found by reading, not measured.
- A waiter that expired or was displaced by newer attempts got `Unavailable`. With a third of 60 groups down for 5 minutes,
  56,352 operations among healthy groups were refused, while a run with an outage of 18 s refused none. It is now
  `WaitExpired`. The first guess, the expiry after 30 s, was only part of it: a 37 s outage still refused 11,335, in
  bursts 8 s apart, which is the client's longest attempt timeout. With displaced waiters fixed too, a 34 s outage
  refused none.
