# Overload with members and groups of uneven speed

## Problem

With 20x offered on 60 groups, version 4 let admitted operations wait for up to 4.5 s, although [admission](admission.md) aimed at 150 ms.
The target is at most 1 s at twice the saturating load, with 90% of the goodput.

`experiments/overload` pins replicas to different numbers of shared cores, and traces each wait. It showed p99s of 1 to 6.6 s, with these causes.

| Wait | Seen | Cause | Change |
|---|---|---|---|
| Batches in progress | 180 to 200 ms, up to 490; one member's window was 20 times another's | The target grew with the member's **own** idle time. A fast member idles while it waits for a saturated quorum | Load reports carry the utilization. The busiest of the member, the leader and the last of the quorum counts |
| The request queue, at the start | Up to 780 ms | The wait had to exceed 150 ms and then not fall for as long as the first late batch had waited | One bound: 300 ms, or twice the lost time |
| The request queue, later | 2.5 s locally; 1 to 4.5 s in 8 of 60 groups of a fleet | Saturated cores delay checkpoint jobs, also on tmpfs. The disks then counted as slow, which allowed 5 s more | That allowance needs members that are mostly idle. A count of the queued requests [was unfair](bugs/gimlet-1-heavy-writer-displaces-light-client.md) |
| Sockets and retries | Reads took 870 ms, where the queue and the batch explained 520 | A decline diverted a client for 50 ms, so its whole load hit one member after the other, those on standby included. A round read 128 KiB of it | Replies clock the attempts; no retry or standby while f + 1 members are overloaded; a client may use the whole read budget |
| The lag of the replying member | Up to 400 ms | The window ended at the certificate | It ends when the block is applied |
| Streams, service queues, credits | None, also with speeds of 4 to 1 | | Inducted messages no longer raise the base delay, by reasoning |

The fleet's trace has no flag for slow disks, so its row is inferred: the waits were below 5.2 s, differed between members, and the batches took a normal 120 ms.

## Results

An otherwise idle machine with 32 cores ran the variants alternately, as `quick` builds without LTO. Runs of one variant differ from their mean goodput by up to 20%.
*Beryl* is three groups of 7 on 5, 4 and 3 cores with 8 clients, three runs each at about 2 and 4 times their capacity. *Updates* is `client_overload.toml` on one
group with 7 cores, three runs at about 5 times its capacity. Surges last 4 to 5 s and start from a light load. Cells are the mean and the range.

| | Before | After |
|---|---|---|
| Beryl: p99 of the first second, ms | 1,402 (1,163 to 1,606) | 833 (729 to 893) |
| p99 of the worst later second | 2,074 (1,270 to 3,670) | 691 (655 to 799) |
| p99 of `transfer` | 2,193 (1,460 to 3,457) | 909 (874 to 940) |
| Slowest `transfer` | 2,906 (2,170 to 3,834) | 1,193 (1,038 to 1,393) |
| Goodput, thousands/s, at the lower load; at twice that | 36.9; 38.7 | 33.9; 37.0 |
| Updates: p99 of `chat`, ms | 851 (565 to 1,203) | 327 (308 to 347) |
| Goodput, thousands/s | 21.6 | 21.2 |

**The bound costs Beryl 6% of its goodput,** and 12% in an earlier series with one client, because blocks are smaller. Single transfers still exceed 1 s.

That earlier series compared the variants, in six runs each. It preceded the lost time.

| Variant | Beryl: goodput | First second | `transfer` | Updates: goodput |
|---|---|---|---|---|
| Before | 44.2 | 1,409 | 1,602 | 22.7 |
| **Chosen** | 38.9 | 783 | 894 | 23.5 |
| Only the replica's changes, with a queue of 1.5 windows | 37.8 | 916 | 1,057 | 18.9 |
| A queue of 1.5 windows | 38.6 | 840 | 941 | 23.0 |
| Half the initial window | 39.0 | 758 | 850 | 24.3 |
| A target of 135 ms instead of 75 | 41.7 | 965 | 1,132 | 25.4 |

So the client's limit gains a quarter of the goodput of one group, and a seventh of the latency. Half the initial window was not kept, because its batches are too small
for attestations. Two batches per window instead of three lowered `transfer` by 9% at the same goodput. They would also lower the largest window, and no run had distant sites.
One uncertified block at a time halved the blocks and saved 8% of the CPU time in one run, but with the longer target `transfer` took 1,115 ms instead of 656.

**Clients without that limit lose goodput.** They also reach the leader, whose batches have the shortest delay and are verified by all members. Its window grew to 30 times
that of most followers, so it now stays at its initial size. In six runs of *Updates* on a host with much steal time, such a client completed 13,400/s without that rule and 15,100/s with it. The
new client completed 20,300/s, and the earlier build 19,800/s. The rest of that loss is unexplained.

## Slow periods

The first version allowed only for the longest interval between blocks. On a fleet at 8x it refused bursts of 1 to 3 s, which version 4 had served: the
fifth best member of a group was slow for that long. A slow period and a surge lengthen the queue alike, but only in the former does the group apply less than before.
`slowdown.rs` measures that. With `slow_quorum.toml`, the first version refused 3,773, 3,488 and 0 operations, and this one none in three runs. The overloads above did not change.

A group whose capacity stays below its load for about 3 s now refuses the excess. Version 4 queued it for longer. The price is that a group near its capacity may let requests wait for over 1 s
while its host is slow, as one of 12 did in one of two runs.

## The client

- **Packets.** With a rotation every 20 ms, all members held requests of each client, and each sent it a packet per block. A light client now stays for 500 ms. Staying with one member halved the
  reply packets on a fleet. One request packet per block was not built: it would hold a request for half a block on average, instead of 4 ms.
- **Send lag.** Up to 10x, a generator had two threads, and a sleeping thread wakes up late on a host with steal time. Up to four backup threads now take what is 2 ms overdue. With injected
  stalls, the p99 of the lag fell from 24 and 17 ms to 2.4 and 2.8 ms. On one later fleet, all 16 generators were valid at 5x and 8x. On another, two were not at 5x: one with 63% steal time, and one with 18%, for an unknown reason. One with 50% was valid.
- **CPU time.** Signing is a third of an overloaded generator, and the rest is flat. No function of a refusal is among the 45 largest of a replica. Neither was changed.

## Wrong guesses

- The client's limit first grew by a quarter per reply. The first declines cut it to almost nothing, it recovered too slowly, and then it expired, so the load came in waves.
- The lost time first neither decayed nor had a bound in the window's target. In the model, a lasting slowdown then kept a wait of 2.2 s.
- The stream backlog was expected to be the largest wait.

## Not built: backpressure from a slow destination

A group sheds its own requests first, and with them their responses. That sufficed while it had a quarter of the speed of its sources. Below that, its calls wait in the streams until
the sources refuse them after 3 s. A source cannot tell at its ingress which requests will call that group. Slowing all of them would tie the cluster to its slowest group, and an earlier
refusal of the calls would hit the backlog of a stall.

`calls_to_a_group_that_cannot_keep_up_wait_for_at_most_a_second` is the expected failure. At half of the needed speed, a call had waited for 5.0 s after 10 s: the refusals start when the oldest one has waited for 3 s,
and the calls that were accepted by then need twice that. A rule that bounds the wait at 1 s must refuse after 1 s of such a slowdown. Until then it sees the same as in a [slow period](#slow-periods) of 1 to 3 s, which must refuse nothing.

[`slow-destination.patch`](../experiments/overload/README.md) tries it. The source measures how fast the acknowledgements advance through its block times. Once they have been slow but steady for a while,
it refuses calls above an age that gives a wait of 1 s at that speed. The execution harness sent 1,200 calls in 30 s. Waits are the longest in the first 20 s; in the last 10 s.

| Rule | Wait at half of the speed, s | At a quarter | Calls refused in a stall of 1 s | In 2 s at half of the speed | In 4 s |
|---|---|---|---|---|---|
| **An age of 3 s** | 6.0; 6.0 | 12.0; 9.1 | 0 | 0 | 0 |
| An age of 0.5 s | 1.0; 1.0 | 2.0; 2.0 | 23 | 39 | 78 |
| Slow for 0.75 s | 1.1; 1.1 | 2.2; 1.2 | 0 | 40 | 79 |
| Slow for 3 s | 3.0; 1.0 | 9.0; 1.1 | 0 | 0 | 43 |

The speed does tell a stall from a slowdown, but not a short slowdown from a lasting one. The rules that come near 1 s refuse half of the calls of a slow period of 2 s. The last rule ends the repeated
long waits, but keeps the first. It also refuses 43 calls in a slowdown of 4 s, where all are now served within 2.0 s. None is applied. They did not run on real processes, whose acknowledgements are less regular.

## Other workloads

Three alternating runs, with and without the changes to admission, on a host with much steal time. They preceded the fix for slow disks. The hot group had 7 cores and 11 sources.

| Workload | Before | After |
|---|---|---|
| `viral_room`: p99 of the room, ms | 137, 53, 80 | 559, 59, 72 |
| `costly_neighbours`: p99 beside the service that runs out of fuel | 117, 90, 74 | 87, 93, 82 |
| Beside large calls | 292, 167, 164 | 211, 235, 161 |
| Beside call cycles | 241, 238, 242 | 124, 174, 239 |
| `request_flood`: the neighbours' p99 | 759, 649, 659 | 304, 337, 379 |
| Their refusals, of 2,475 | 19, 59, 166 | 70, 31, 142 |
| The room's completed requests, thousands | 105, 109, 113 | 99, 108, 99 |

The 559 ms are from the round with the most steal time. One pair of `room_flood` on a busy machine had 113,000 and 123,000 calls/s, and a p99 of 87 and 77 ms.
