# Large updates on slow links

## Problem

On links of 5 Mbit/s, votes waited for seconds behind a batch, which was also fetched again while it was in flight
([notary-2](bugs/notary-2-slow-links-stop-group.md), [narrow-1](bugs/narrow-1-smaller-updates-stop-group-on-slow-links.md)). The target is no view change, and
small updates within 1 s. Four members need at least 3.6 s to broadcast 30 updates of 100 KB, and 4.8 s for one of 1 MB each.

## Design

Requests of 8 KiB or more get batches of their own. The origin sends such a batch in acknowledged parts, under a window per peer that aims at a queue of 25 ms. It
withholds the last byte until its peers have the others, so no timer of a fetch, an offer or a view runs during the transfer. A batch that fits the windows leaves whole.

Signed receipts and fragments in the transport were not built: withholding needs no trust, and fragments alone leave the queues of the network full.

## The window

| Controller | Result |
|---|---|
| Acknowledged bytes per 25 ms, or arrivals per 5 ms | Up to 5 view changes, and small updates of 0.85 to 5.4 s. Acknowledgements and the parts of one TLS record arrive in bursts, which look like a fast link |
| Acknowledged bytes per target round trip | Dropped by reasoning: after a change of the route, a stale shortest round trip holds the window at its minimum for good |
| One-way delay, as in LEDBAT, with a probe every 2 s. The factor per round trip is target / delay, up to 4 | Real links held up to 353 KB, a view changed, and a small update took 1.4 s |
| The square root of that factor, and no window above that of the quorum | 125 KB and 0.9 s. `htb` passes the first packet of a burst at once whatever its size, so the first peer saw no queue. With a token bucket, the in-process test still changed a view |
| Also at most doubling below 64 KiB, and parts count as signs of life of a leader | With all members sending, queues of 570 ms in that test |
| Also no growth while acknowledgements are late | Chosen. A queue at one member held back its acknowledgements, the links toward it were empty meanwhile, and their windows grew and then burst |

The token bucket of the test first forgot its debt whenever its queue was empty, which made the last three rows harder than a real shaper. It showed as a transfer faster than the link.

**The unexplained view change** of the first attempt was searched for in the failure detector, twice. In this version it was a resignation: the leader had received a batch before
the other members, counted the delays of its origin again while they still ignored them, and found its own links the slowest. A member now ignores the timestamps of a
peer for as long as it holds an incomplete batch of it. Only that peer gains from a lie about this, and it could as well lie about itself.

**Copies.** A client that times out sends its request to a second member. That one now drops its queued copy when a block contains the request, and declines it 1 s later.
The links carried 2.3 times the least bytes for 30 updates of 100 KB before, and 1.8 to 2.4 times after, so the gain is within the noise there. Copies that are in transfer at the same time remain.

## Measurements

`experiments/slow-links` has the commands.

## Limits

- Uploads of clients are not paced. With `--both-ways`, which also limits what a member receives, 30 updates of 100 KB still changed the view 9 times and delayed small ones by up to 22 s.
- After 500 ms without large requests, a window shrinks. The next batch above 12 KiB then takes up to 10 round trips for 1 MiB, of which TCP's own slow start would need about 7.
- Many requests below 8 KiB, large slices, large replies and the batches that a lagging member fetches are not paced.
- A link that becomes slow within 2 s of a large request gets one burst of the old window.
