# Large updates on slow links

## Problem

On links of 5 Mbit/s, votes waited for seconds behind a batch, which was also fetched again while it was in flight
([notary-2](bugs/notary-2-slow-links-stop-group.md), [narrow-1](bugs/narrow-1-smaller-updates-stop-group-on-slow-links.md)). The target is no view change, and
small updates within 1 s. Four members need at least 3.6 s to broadcast 30 updates of 100 KB, and 4.8 s for one of 1 MB each.

## Design

Requests of 8 KiB or more get batches of their own. The origin sends such a batch in acknowledged parts, under a window per peer that aims at a queue of 25 ms. It
withholds an empty last part until its peers have the others, so no timer of a fetch, an offer or a view runs during the transfer. A batch that fits the windows leaves whole.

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

**Peers that wait for cores** look like a queue. With the windows above, 2 of 4 runs of `large_arguments.toml` on a crowded machine had a median of about 1 s instead of 0.1 s.
A window now shrinks only after 100 ms in which all parts were late, or 500 ms from 64 KiB on. In the next four runs the median was 61 to 115 ms, and 80 to 401 ms without pacing.

**Fetches are not paced,** and 200 KB from the leader take longer than its failure detector allows. 3 of 13 bursts of 100 KB changed a view, and counters showed such fetches in 2 of 15 others;
the two were never seen in one run. The guess that a late peer had been left behind was wrong: waiting longer for it left 4 fetches in 24 bursts, and no peer was left behind in those. A proposal had overtaken
the last part, which was then one byte. With an empty last part, the member already has the batch, and 1 of 15 bursts had a fetch.

**Copies.** A client that times out sends its request to a second member. That one now drops its queued copy when a block contains the request, and declines it 1 s later.
The links carried 2.3 times the least bytes for 30 updates of 100 KB before, and 1.8 to 2.4 times after, so the gain is within the noise there. Copies that are in transfer at the same time remain.

## Measurements

`experiments/slow-links`, with one group of 4 at 5 Mbit/s, on a machine of 32 cores with a load average of 50 to 120. A small update is a whole `ssc call`, with its handshakes and two round trips through the group.
The runs without pacing alternated with an earlier variant, which also had no view change and at most 0.75 s. The last column has 9 bursts in its first row, and 3 in the others.

| Burst | Without pacing: view changes; slowest small update; failed large updates | Final |
|---|---|---|
| 30 of 100 KB | 12, 8, 7; 30 s each; 28, 30, 26 | 0; 0.66 to 0.97 s; 0 |
| 3 of 1 MB | 1, 3, 1; 11, 18, 12 s; 0 | 0; 0.56 to 0.61 s; 0 |
| 9 of 512 KiB | 7, 7, 7; 22, 22, 24 s; 1, 0, 1 | 0; 0.70 to 0.93 s; 0 |

The variants before the last one had small updates of up to 1.06 s, and up to 3 of the 9 updates of 512 KiB failed with exit code 4, in bursts that outlasted their lifetime of 15 s.

**Fast links.** `large_arguments.toml` on a quiet machine, in three alternating pairs whose builds also differ elsewhere: p50 / p99 of `chat` were 8.8 / 22, 9.4 / 24 and 9.1 / 21 ms before, and
8.6 / 21, 9.9 / 26 and 11.2 / 32 ms after. A small cost is thus not excluded. At four times that rate on the crowded machine, 205 and 107 of 644 `set_profile` completed before and 119 and 136 after,
and two to four times as many reads.

## Slow links in both directions

With `--both-ways`, the uploads of clients queue up to 500 KB before a member, which is 0.8 s. Its acknowledgements then came too late. The origin skipped it after 500 ms, or sent the
rest of the batch unpaced after 1 s. A skipped member fetches the whole batch from one peer after another, and a leader from every member that offers it. Those copies keep the queues full.

These runs shared a machine with a load average of 50 to 95. Cells are the slowest small update of each burst in s; 30 is the timeout.

| Variant | 9 of 512 KiB | 30 of 100 KB |
|---|---|---|
| Before | 30, 11, 3.7, 2.2, 1.9, 22, 30, 30 | 1.4, 1.3, 1.6, 1.3, 3.2, 2.0, 2.4, 2.2, 5.7, 5.6 |
| Clients have a send buffer of 8 KiB, as a bound on what pacing them could gain | 14, 11 | 2.0, 1.4, 2.1 |
| A fetch waits 3 µs longer per missing byte | 30, 13 | 2.4 |
| A late peer gets 2 s, and a stall 3 s | 3.8, 2.1, 5.4, 3.1, 3.2, 5.6, 2.2, 2.3, 6.7 | 1.5, 2.1, 1.6, 1.6, 1.5, 3.1 |
| Both of those, and a late peer may take four times as long as the quorum | 21, 4.9, 3.1 | 2.5 |
| **A late peer gets 2 s, and a stall 3 s if a peer has acknowledged a part as recently** | 1.2, 4.4, 3.5, 1.7, 13, 3.8, 3.3, 2.8, 3.8 | 2.4, 1.4, 2.2, 1.3, 1.7, 10 |

The condition keeps the timeout of 1 s for a member that hears nobody. **The target is still missed:** the last row changed the view 0 to 5 times per burst, and up to 13 of 30 large updates expired.
No small update failed, as they did in three of the eight bursts of 512 KiB before. The guess that pacing the uploads alone would suffice was wrong. It would also take paced fetches.

## Limits

- The transport has since [paced](bulk-pacing.md) uploads, replies and catch-up traffic, and that file has the remaining limits.
- After 500 ms without large requests, a window shrinks. The next batch above 12 KiB then takes up to 10 round trips for 1 MiB, of which TCP's own slow start would need about 7.
- A link that becomes slow within 2 s of a large request gets one burst of the old window.
