# Monitoring

## Authentication of admin commands

The status on the client port gave anybody the counters and queues of a replica, and hot services would have added names.

| Option | Why not, or why |
|---|---|
| A bearer token on the HTTP port for everything | The commands would need a second address per replica, and the token would cross the network in plaintext |
| A signed message with an expiry | A new signature format, and it fails on a replica with a wrong clock, which is what `ssc status` must find |
| **The admin key as the client's TLS key** | Replicas already prove raw keys on that port. No replay and no clock, and the registry revokes keys. |

One operator key would have been enough for reads, but a dashboard would then keep a key online that counts towards the
threshold of registry updates. Hence `monitors`. Namespace owners may read the load, because the benchmark has only their
key. Prometheus cannot prove a raw key, so `/metrics` has a token. It is required on loopback too, because a host may
have other users.

## A divergence must stay visible

A diverged replica used to exit. After a restart it either diverged again within milliseconds, between any two scrapes,
or ran on if the cause was transient. Its peers know nothing: they only see it disconnect. A file with a gauge at the next
start has the same race. So the process stays, without its replica, and the file keeps it halted across restarts. The rule
uses `last_over_time`, so stopping the process does not resolve the alert.

## The hottest services

A table update per transaction hashes a name. A sample costs less, but the scheduler is fair, so a hot service runs at the
end of a block: sampling the first entries, or every k-th from a fixed start, is biased. The probability therefore falls
with the index, and each sample has the inverse as its weight.

That alone was too noisy. With Beryl on 12 groups, the feed with the most posts was missing from the top ten in one of two
snapshots. The likely cause is that a rare post with a large fan-out has most of a feed's fuel. The probability is now also
at least proportional to fuel. In the one snapshot after that, the feed was first.

CPU time of sampling and table updates alone, at 50,000 fuel per entry, in ns per entry. Three runs each, on a shared AMD
EPYC host with a load average near 70. The cost inside a node was not measured apart.

| Entries per block | 667 services | 40,000 services, so that the table evicts |
|---|---|---|
| 1 | 62 to 68 | 82 to 91 |
| 20 | 24 to 25 | 52 to 56 |
| 1,000 | 7 to 8 | 15 to 17 |

A histogram update took 3.0 ns. The histograms are plain arrays in the replica, because it has no I/O and no locks;
`prometheus-client` only encodes them.

## The audit of the queues

One structure had no bound in memory. The scheduler keeps a queue for each service with work. Requests and calls are
bounded, but every block turned up to 2,048 due timers into tasks, however few it ran. Timers of a million services that
are due together, as after an outage, made a million queues. A block now fires fewer timers as the services with work near
16,384, and at least one, so that calls cannot starve timers. The first test asserted exactly 16,384 and saw 16,386: that
one timer may belong to a further service.

Admin commands are a few bytes and cost microseconds, so the read budget of a round does not bound them. A connection gets
64 per round.

## Diagnosis and the page

On 142 groups under load, one slow source first appeared as six critical problems, one per destination. A stalled stream
is now attributed to its end without a quorum, or else to the end with more stalled streams.

The heat map is a canvas: 142 groups have 20,022 streams. With about 16,000 of them in use, a snapshot had 316 to 401 kB
and a redraw took 35 to 52 ms. `ssc status` took 0.09 and 0.50 s, and `ssc stream list` 0.20 and 0.15 s, in the dev
profile at a load average above 100. The color scale first ended at the largest backlog or at 100, which made a healthy
cluster look hot; it now ends at 1,000 or more. Refusals first counted every decline, including those of a briefly lagging
replica that no client notices.

Stream metrics exist only while a stream has a backlog. For all pairs, 60 groups of 7 would have 49,560 series.
