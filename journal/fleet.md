# Beryl on separate machines

The goal was 60 groups of 7 on one-core virtual machines within the latency objective. Throughput and safety held. The
objective did not; the [second pass](#second-pass) met it on four-core hosts. [docs/fleet.md](../docs/fleet.md) has the hardware and the
results. All figures below are single runs on machines whose speed varies from minute to minute.

## Design of the deployment

**Placement.** A domain may hold f members of each group, so f * G replicas. Listing the slots domain by domain and
giving slot k to group k mod G meets the limit whenever any placement does; a property test checks both directions.

**Initialization.** A marker in the data directory would be lost with the disk, and initializing on an empty directory
would let a replica contradict its votes. The permit is therefore a file beside the keys that `ssc node init` deletes.
A restored backup brings it back, so `init` also asks the peers. That check fired by accident: a benchmark script reused
the keys while members of the old cluster still ran, and the groups refused to start from scratch.

## What broke only on real machines

| Finding | Cause | Outcome |
|---|---|---|
| `ssc status` timed out for every replica | A request that was queued while a host name was being resolved was dropped. Loopback clusters use IP addresses. It would also have disabled the peer check of `init`. | Fixed: the client sends it once connected. The tests of hosts use a name. |
| After a power loss on all machines, every replica stopped with "execution diverged" | That build skipped public queries in a replay, although they changed replicated state | Already fixed in a later build, with which the case passes |
| Two restarted replicas of the 7 GB group diverged | They ran a newer build than their peers, with other execution rules under the same protocol version | They stopped, as they should. With the peers' build both synced and served. |

## Where the time goes

Three groups met the objective at 3x, and did not predict 60 groups: there a third of all calls stay in the group, and
21 machines rarely include a very slow one.

At 60 groups and 1x, a leader's core is divided as follows: event loop 39%, tunnel 17%, kernel workers and the log
thread 11%, idle 31%. A follower in another group: 27%, 9%, 6% and 58%. No function exceeds 2%. A leader sends about 35
packets per block (four broadcasts, 7 slices, 4 replies), at about 0.17 ms each. A block takes 15 ms, and a hop between
groups 2.4 blocks.

The tail has another cause. In one run of 14 s, 46 of the 420 replicas had a round of the event loop above 30 ms, and
two spent over 4 s in such rounds, of up to 286 ms. In other runs the worst machines showed 30-40% steal time, and they
were not the same ones ten minutes later. `SSC_LOG=ssc_node::slow=debug` logs these rounds. Signing attempts and clients avoid such a
replica. Streams do not, and a leader is replaced only above 400 ms. In the first runs one of the busiest groups, probably
that of the payments service, had a leader with 9-13% idle time beside followers with up to 50%.

## Variants

60 groups at 1x; p50 / p99 in ms. The first three rows ran for 24 s and the others for 13 s, each on a fresh cluster.
The switches are in `experiments/fleet-pacing`.

| Variant | Blocks/s | `read_feed` | `chat` | `transfer` |
|---|---|---|---|---|
| Block interval of twice the prepare latency, first run | 73 | 45 / 166 | 117 / 294 | 231 / 426 |
| The same, second run | 67 | 46 / 150 | 124 / 358 | 245 / 535 |
| Self-clocked blocks and the execution caches (the default) | 68 | 43 / 114 | 112 / 271 | 186 / 328 |
| A: the leader has no clients and no streams, and sends its batch with the proposal | 73 | 39 / 191 | 104 / 347 | 171 / 347 |
| A, proposing at the certificate | 75 | 39 / 190 | 106 / 382 | 262 / 552 |
| A, proposing at the certificate, batches sent with the vote | 87 | 39 / 179 | 103 / 462 | 283 / 570 |
| A, proposing after its own execution, batches sent with the vote | 112 | 42 / 148 | 113 / 379 | 213 / 840 |
| A with `--broadcast-votes` | 80 | 37 / 134 | 101 / 352 | 176 / 573 |
| `--min-block-interval-ms 20` | 48 | 43 / 132 | 116 / 318 | 196 / 377 |

The guess was that the leader's packets set the latency. Removing half of them gains 7% at the median and nothing in the
tail. More blocks per second do not shorten a hop, because a follower's work per block is on the critical path, and
they make the tail worse. The three parts of A were not measured separately. None of the variants was merged.

Also without gain: CUBIC instead of BBR (3 groups at 2.5x, `transfer` 106 / 218 against 111 / 219), and 8-core hosts
with a spare core (225 / 421). Half the load still misses (213 / 509), so faster execution will not be enough.

## What the first pass proposed

1. Move a stream away from a slow server or puller. The puller can compare the block time of a slice with its clock.
   It must connect to the new server before it leaves the old one.
2. Let a leader resign when it is much busier than its followers. The median `transfer` varied from 171 to 283 ms
   between runs in which `chat` stayed at 101-116 ms, which points to the one group that all transfers cross.

## Mistakes in the measurement

- Two runs were lost to the build with the replay bug and to the reused keys, and the only run at 2.5x on one-core
  machines to a script that stopped the replicas on a timer.
- Most large runs are formally invalid, because one of twelve generators exceeded the send lag limit.

## Second pass

Each replica logged every message and round, on 210 and then 420 one-core machines.

| Finding | Evidence | Change | Gain |
|---|---|---|---|
| Steal time was mostly self-inflicted | Stalls recurred at multiples of 100 ms, and leaders at 82% busy had a median of 8% against 1% for followers. The host counts its own work for the machine against its quota | The leader carries no streams and no clients | Leaders and followers are both 60% busy, with 1% |
| Batches delayed the signature shares | The second phase took 9.5 ms | [Batches on the certificate](pacing.md#e-batches-on-the-certificate), and inline log writes | 5.7 ms. Together with the row above, a hop went from 35 to 27 ms and `chat` from 112 / 271 to 86 / 193 |
| A few machines stall for up to 100 ms | | Standby for slow members | Stalls above 80 ms were 0.15% of the time of members on standby, and 0.004% of the others |
| One slow leader sets the latency of every `transfer` | The leader of the payments group had four times the response delay of its peers, and 41 blocks/s | It resigns at 1.5 times the median instead of 4 times plus 2 ms; writes go to the leader first | `transfer` p50 from 168 to 148 ms. The p99 of the generators without lag went from about 325 to 295 ms |

The first two rows compare runs on different clusters, of 30 and 60 groups for the phases.

On one-core machines the p99 stayed above 250 ms. Hosts with four cores and four replicas have the same CPU per replica, and
absorb each other's peaks: the median is worse (162 ms), probably because four replicas share one tunnel thread, and the tail is
85 ms instead of 150.

Without effect or not built:

- Below 257 machines, the tunnel contacts every peer every 2 s, which showed as a 2 s period in the p99 of 30 groups.
- Pure TCP acknowledgements are about a quarter of the packets. Leaving one byte unread would suppress most, but invites
  tail-loss probes. Not tried.
- Relaying small batches through the leader saves 36 of about 210 packets per block, and costs the leader about as much in bytes.
  Estimated only.

What to try next: a second subscription for the streams of the hottest group; a `transfer` that needs fewer message delays per
block, with a relay of the certificate by the signers; and fewer packets from clients, which send nearly one per request.

Mistakes: the preload of 0.7 GB on 60 groups was not rehearsed with four replicas per disk, and cost 45 core-hours without a
result. At 142 groups one history was missing from the first merge, and the second merge did not finish before the cluster was
released.
