# Admission control

## Problem

The first limits were constants in estimated CPU time: 40 ms of waiting requests and 30 ms of uncertified batches per
replica. With 7 replicas that is half a second of work, if the estimate is right. It is not: it ignores the speed of the
host, other processes on the core, and the calls that a request causes.

All runs are single runs of 9 to 27 s with 3 groups of 7 on 7 cores, on a host with a load average of 30 to 186. Other
changes landed between them, so only large differences mean anything.

## One scale for both limits

| Scheme | Workload | Goodput in overload | p99 of completed operations | Afterwards |
|---|---|---|---|---|
| Constant limits | `client_overload.toml`, 90,000/s | 32,900/s | 2.8 s; 4.9 s with a call | p99 still 0.4 to 0.9 s after 4 s |
| A scale that follows the delay, a quarter of the correction per batch | The same | 41,500/s | 1.3 s; 1.8 s with a call | 109 ms in the second second |
| The same | `beryl_peak.toml`, 112,500/s | 31,400/s and 25,400/s | 4.6 s at first, under 1 s from the fifth second | |
| The whole correction at once, relative to the scale at admission; excess requests are declined | The same | 27,100/s | 3.8 s at first, 1.0 to 1.6 s from the fifth second | |

The run of the last scheme had a load average of 186, so the comparison with the one before is
inconclusive. It was preferred because late batches in progress no longer repeat a correction. Neither removes the first
seconds of long delays, since the limits start at their maximum. Starting lower would also decline the backlog of a short
stall.

Reasoned about and not built:

- **Smaller constants.** They cap a group across distant sites, where the uncertified batches must cover a round trip.
- **A fixed delay target.** Distance, a slow disk or a neighbour's long blocks would drive the limits to their minimum. The
  target therefore includes a base delay, which only batches that are not full may raise.
- **CoDel on the queue alone.** Most of the delay was in uncertified batches and blocks, which it does not see.
- **A small queue while overloaded.** Its own declines would keep the replica in that mode at normal load.

## A window, and a queue that shrinks separately

One scale had to serve two purposes. It started at its maximum and waited 400 ms, so that a stall declined nothing. Every
overload therefore began with 180 ms of estimated work in uncertified batches, which was seconds on shared cores.
Shrinking only the window declines nothing, so it can start small and react to every batch. The queue stays deep until
its delay fails to fall, which also separates an overload from the backlog of a stall.

The runs are single runs of `client_overload.toml --groups 3 --replica-cores 0-6 --rate-scale 15 --duration-scale 0.4` on
tmpfs, at load averages of 30 to 60. Each row adds to the one before. Latencies are the p99 of the completed `chat`
operations, in ms.

| Step | Goodput at 112,500/s | First second | Whole overload | Finding |
|---|---|---|---|---|
| One scale | 31,800/s | 1,720 | 1,676 | |
| Separate window; batches that are not full raise the base delay | 35,700/s | 926 | 1,324 | The latency rose with every second |
| Only a member at its smallest window raises it; large blocks get no pause | 27,500/s | 1,343 | 1,260 | Members with a higher base displaced the others, which then raised theirs |
| The base rises only if the whole group has certified few requests; an additive term | 19,600/s | 766 | 942 | Goodput fell to 8,100/s with 2 of 7 cores idle |
| The target includes twice the idle time | 34,600/s | 1,016 | 964 | Chosen |

The first column of latencies covers both classes. The third and fourth rows are the lessons:

- The members share one delay. Anything that lets one of them raise its own target by that delay is a positive feedback.
- Under CPU contention the leader pauses between small blocks. The window took that pause for queueing and shrank, which
  made the blocks smaller and the pause longer. A smaller window helps only while the replica is busy, so the event loop
  now reports its busy time. The pause also had to end for large blocks: it followed the commit latency up to 100 ms, and
  took 4 s to decay. That change was not measured alone.

With one group on 7 cores, a target of 50 ms and a queue of one window gave 39,100 and 40,800/s, against 43,500/s for the
one scale. The client avoids a declining member for up to 75 ms, so that queue probably ran empty. With 75 ms and 1.5
windows, goodput was 33,900 against 34,400/s at a load average of 90. The price is latency: on `beryl_peak.toml` at
112,500/s, the first second had a p99 of 1.5 s with the smaller constants, 2.2 s with the chosen ones, and 3.2 s with the
one scale. Goodput was 28,900, 29,000 and 23,800/s.

## Fairness

`request_flood.toml` sends 150,000 requests/s to one room and 500/s to its neighbours, over the same connections.

| Step | Neighbours refused | Their p99 |
|---|---|---|
| Flows per client, and a separate flow for the dominant service | 29% | 837 ms of the completed |
| The client withholds that service from the declining member for 50 ms | 0 | 386 ms |

Fairness in the replica alone was not enough. The client kept sending the flood, to three members in turn, and the
neighbours waited behind it in the socket. A flow per service was not built: it would cost an allocation per request on
the hot path, and a client could multiply its share by naming many services. A majority vote costs one comparison, and
only while the queue is long.

## Declines that hurt other requests

The client avoids a replica that declines. That is right only if the replica is the problem, and twice it was not.

- A backlog of one service was answered with `Overloaded`, so a shared client withheld the requests for all services. It
  is now `ServiceOverloaded`. This was found by reading, not measured.
- A waiter that expired or was displaced by newer attempts got `Unavailable`. With a third of 60 groups down for 5 minutes,
  56,352 operations among healthy groups were refused, while a run with an outage of 18 s refused none. It is now
  `WaitExpired`. The first guess, the expiry after 30 s, was only part of it: a 37 s outage still refused 11,335, in
  bursts 8 s apart, which is the client's longest attempt timeout. With displaced waiters fixed too, a 34 s outage
  refused none.
