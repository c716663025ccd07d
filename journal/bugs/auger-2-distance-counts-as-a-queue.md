# auger-2: Beyond a round trip of 100 ms, a sync has one open request per peer

**Found by** a model, as the tester "auger".

**Symptom.** Over a round trip of 150 ms without a bandwidth limit, a wiped member fetched 4.4 MB/s, and never finished under writes of 6.4 MB/s.

**Cause.** The window of a peer shrank whenever a response took over 100 ms. The hedging delay ignored the distance too, and the manifests were fetched one after
another, in two round trips each.

**Fix.** Only the latency beyond the least one of the connection counts as a queue. It may be 100 ms, or the time of one response. A peer duplicates a request after
the hedging delay plus its own last latency. The next three manifests are fetched in parallel.

**Tests.** `sync_finishes_over_random_round_trips_rates_and_sizes`, and `sync_follows_checkpoints_whose_interval_is_shorter_than_the_transfer_of_a_manifest`.
The member of the script serves after 12 s.

`measure_sync_durations_over_links` prints these durations in simulated seconds, for 800 keys and one history. A dash is over 130 s. The flushes and manifests have about 11 kB/s
at 40 writes per second. Each column adds to the one before it.

| Writes per second; link; round trip | Before | [auger-1](auger-1-lagging-sync-fetches-no-table.md) | Least latency, and hedging | Parallel manifests | A queue of one response |
|---|---|---|---|---|---|
| 80; 10 MB/s; 100 ms | - | 19 | 1 | 1 | 1 |
| 80; 10 MB/s; 300 ms | - | - | 5 | 4 | 4 |
| 40; 20 kB/s; 60 ms | 33 | 29 | 27 | 30 | 34 |
| 40; 20 kB/s; 300 ms | - | - | - | 81 | 63 |
| 80; 40 kB/s; 100 ms | - | - | - | 26 | 26 |
| 80; 60 kB/s; 200 ms | - | - | - | 13 | 13 |
| 80; 40 kB/s; 200 ms | - | - | - | - | - |

Hedging after the least latency instead of the last one duplicated up to 22% of the bytes of a saturated link. A queue of a whole round trip finished no more cases.

**Limit.** A link that is both distant and slow needs more than the rate of the flushes. In that model 1.3 times suffices only without a delay, and 1.8 times is too little if a round trip
takes about a third of the interval of the checkpoints: the sync then uses 50 to 75% of the link. An expected failure shows it. The 8 requests per peer also bound the rate at 2 MiB per peer and round trip.

**Cost.** A slow peer with a constant latency can owe 8 parts instead of one, which the other peers take over as before.
