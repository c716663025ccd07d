# Beryl on separate machines

The goal was 60 groups of 7 on one-core virtual machines within the latency objective. Throughput and safety held. The
objective did not; the [second pass](#second-pass) met it on four-core hosts. [Version 1](#version-1) has the hardware and the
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

## Version 2

Commit `895db31`, in this order; [docs/fleet.md](../docs/fleet.md) has the method. All runs are valid and have no violation.

| Run | `transfer` p50 / p99 | View changes | Resignations | Target |
|---|---|---|---|---|
| 1x | 165 / 254 | 11 | 11 | Objective and 190 ms: missed |
| 1x | 154 / 228 | 2 | 2 | Objective: met. 190 ms: missed |
| 1x | 152 / 235 | 6 | 6 | The same |
| 2.5x | 200 / 290 | 2 | 2 | 250 ms: missed |
| `hot_room.toml` | 171 / 258 | 0 | 0 | Objective: missed. Nothing refused: met |
| 5x | 317 / 472 | 4 | 4 | 350 ms: missed |
| 10x | 1,037 / 3,072 | 1 | 1 | Nothing refused: missed |
| Power loss | 189 / refused | 88 | 10 | Nothing lost: met. Objective within 30 s: missed |
| f members paused | 218 / 788 | 131 | 11 | Objective within 5 s: missed |
| 0.7 GB per group, on a fresh cluster | 230 / 354 | 34, with the preload | 34 | Objective: missed |

Both fault runs missed the objective in every window, also before the fault. They followed the run at 10x on the same
cluster; whether its state or the machines caused that is not known.

## Version 2, all cases

[docs/fleet.md](../docs/fleet.md) has the method. No merged history has a violation or an unanswered operation, and no collected log
shows a replica that exited by itself.

### 60 and 142 groups

Commit `c51dce9`, in this order, with a least round trip of 2 ms. Only the run at 16x is invalid.

| Run | `transfer` p50 / p99 | View changes | Target |
|---|---|---|---|
| 1x | 147 / 220 | 19 | Objective: met. 190 ms: missed |
| 1x | 136 / 213 | 5 | The same. The windows around one second miss the objective |
| 1x | 140 / 207 | 7 | Objective: met. 190 ms: missed |
| 2.5x | 188 / 280 | 3 | 250 ms: missed |
| 2x | 183 / 262 | 3 | Objective: missed |
| 1.5x | 171 / 249 | 6 | Objective: met, so this is the capacity. 2.5x: missed |
| `hot_room.toml` | 173 / 252 | 6 | Objective: missed. Nothing refused: met |
| Every leader and its successor paused for 18 s, and killed for the last 12 s | 183 / 473 | 275 | Objective within 5 s: missed in every window while they are down. Commits within 300 ms of a pause: not timed directly, but the p99 of the first three seconds is 1,155, 762 and 545 ms |
| Power loss on all hosts | 164 / refused | 120 | Nothing lost: met. Objective within 30 s: met, after 19 s. All replicas served after 4.3 s |
| 23 random faults in 300 s | 187 / refused | 1,508 | No violation: met, also in the audit's 61,144 operations |
| 5x | 286 / 427 | 7 | 350 ms: missed |
| 10x | 724 / 1,208 | 6 | Nothing refused: met |
| 16x | 1,253 / refused | 0 | The roofline: 420,000 updates/s, or 14x, at 0.59 cores per replica. The send lag is 27 ms |
| 0.7 GB per group, on a fresh cluster | 163 / 238 | 6 | Objective: met |
| The same again | 149 / 218 | 13 | Objective: met |
| 142 groups, 30,000 updates/s | 150 / 227 | 48 | Objective: met |
| 142 groups, 71,000 updates/s | 189 / 281 | 18 | Rate: carried with nothing refused. Objective: missed |

The random faults were 4 power losses of all hosts and 3 of one, 5 partitions (2 without a quorum), and 4 pauses and 7 deleted data
directories of one member of every group. Healthy runs still change views, which misses the target of none; their causes were not recorded.
In the runs up to 2.5x, `chat` stays below 200 ms, so `transfer` sets the capacity.

### Few groups

Commit `4843fb7` without link-time optimization, with a least round trip of 4 ms.

| Run | Result | Target |
|---|---|---|
| 7 hosts with 7 replicas each | `transfer` 127 / 212 | Objective: met |
| The same, and one host loses power | 124 / 201; recovery in 0.5 s | 5 s: met |
| Three sites, without and with 1% loss, 60 s each | 345 / 676 and 424 / 851. No view change in either run; one group changed its view outside them | Stable: met |
| A leader's disk limited to 100 operations/s | 65 / 147, no view change. The write latency under that limit was not measured | Stable: met |
| Sync of 0.84, 7.9 and 15.8 GB | 5.5, 50 and 89 s, or 153 to 179 MB/s. Six plain downloads together reach 147 and 169 MB/s, one 55 MB/s, and the disk 248 MB/s | Linear, 70% of the limit, and 70 GB in 20 minutes (7, extrapolated): met. 20 GB do not fit in 24 GB of free disk |
| The objective during those syncs | Each run meets it as a whole. At 7.9 GB the windows at the start and the end of the sync miss it, and at 15.8 GB those at the kill | Met per run, not per window |
| Away for a scaled hour | The replica replays blocks and fetches no state file. It receives 2% of the state | A tenth: met |
| Growth from 4 to 8 groups at 1x | 6.4 s; `transfer` 106 / 162, and no window misses | No violation, and the objective: met |
| Capacity afterwards | 2.0 times the better deployment of 4 groups, in the table below. Goodput is 1.83 times at 22x, and 1.77 times at 30x | 1.8x: met |

Each cell is a run of 15 s, with updates/s and the p99 of `transfer`. The second deployment is the one that grew.

| `--rate-scale` | 4 groups | 4 groups, second deployment | 8 groups |
|---|---|---|---|
| 2 | 3,970; 251 | | 7,958; 195 |
| 3 | | 5,974; 239 | 11,925; 216 |
| 4 | | 7,964; 219 | 15,920; 218 |
| 4.5 | | | 17,919; 227 |
| 5 | 9,942; 255 | 9,936; 246 | 19,888; 246 |
| 8 | 15,898; 306 | | 31,830; 322 |
| 12 | 23,795; 524 | | 47,506; 563 |
| 16 | 31,560; 874 | | 62,456; 1,198 |
| 22 | 40,330; refused | | 73,676; refused |
| 30 | 42,630; refused | | 75,463; refused, invalid |

On those 8 groups at 1x, killing every leader and its successor missed no window. Pausing them gave a p99 over all classes of 963 and
1,065 ms for two seconds.

## Version 1

Beryl ran on up to 142 groups of 7, set up as in [deployment.md](../docs/deployment.md).

- **60 groups meet the latency objective at Beryl's peak, without a margin,** on 105 hosts with four cores and four replicas
  each. The p99 of `transfer`, which crosses five blocks, is 247 ms. On 420 machines of one core it is 325 ms, a miss.
- **Higher rates miss it.** 60 groups carried 5x (148,000 updates/s and 298,000 reads/s) with nothing refused, at a p99 of
  552 ms. Seven groups met the objective at 5x.
- **No checked history has a violation,** also through power losses on all hosts and five minutes of random faults.

![Updates per second and the p99 of the slowest class against the group count](images/fleet-scaling.svg)

### Hardware and method

| | |
|---|---|
| Machines | Virtual machines on shared AMD EPYC hosts, 4 GiB per core. Their speed differs by up to 2x. |
| Steal time at 1x, over 420 one-core machines | Median 1%, 90th percentile 5%, worst 30% |
| Network | A tunnel with one thread per machine, on the machine's own cores. The least round trip is 2 ms, and one stream carries 169 MB/s. |
| `fdatasync` | Median 0.6 ms |
| Generators at 60 and 142 groups | 12 or 13 machines of 4 cores |

```sh
ssc bench workloads/beryl_peak.toml --cluster cluster.toml --shard I/12 --history I.history \
    --rate-scale RATE --duration-scale SECONDS/60      # on generator I
ssc check *.history --json > report.json
scripts/plot_reports.py timeline report.json --output timeline.svg
```

Settings are the defaults unless a row says otherwise, and each row is one run. Latencies are p50 / p99 in ms, and include
the send lag. A run is *invalid* if the p99 send lag of any generator exceeds 10 ms, which happens when its machine loses
CPU time.

### 60 groups on hosts with four cores and four replicas

Commit `ac5733d`. Nothing was refused in these runs.

| Workload | Length | Updates/s | Reads/s | `read_feed` | `chat` | `transfer` | `post` | Send lag | Objective |
|---|---|---|---|---|---|---|---|---|---|
| `beryl_peak.toml`, 1x | 60 s | 29,960 | 59,946 | 35 / 76 | 97 / 167 | 162 / 247 | 118 / 205 | 4.3 ms | Met |
| The same | 30 s | 29,923 | 59,899 | 37 / 82 | 99 / 169 | 166 / 249 | 122 / 197 | 14 ms | Met, but invalid |
| 2.5x | 20 s | 74,591 | 149,484 | 55 / 121 | 145 / 246 | 240 / 355 | 176 / 306 | 23 ms | **Missed** |
| 5x | 12 s | 148,100 | 297,767 | 84 / 181 | 215 / 370 | 372 / 552 | 268 / 431 | 44 ms | **Missed** |
| `hot_room.toml` | 20 s | 49,722 | 59,914 | 43 / 94 | 112 / 194 | 187 / 275 | 137 / 236 | 15 ms | **Missed** |

In `hot_room.toml` the hot class has 124 / 208. Single 5 s windows of both runs at 1x miss the objective.

At 1x the groups exchange 200,000 messages/s and certify 58 blocks/s each. A replica uses 0.29 cores and at most 117 MiB,
and at 5x 0.43 cores. So the limit is latency, not the CPU of the replicas: a hop between groups takes about two blocks, a
block about six message delays, and a message 2 to 3 ms through the tunnels. The throughput limit is above 5x, and is not
measured.

#### Faults at 1x

| Fault | Result | Target |
|---|---|---|
| Two replicas of every group are paused for 18 s: the leaders of its first two views | Nothing is refused. The p99 over all classes is 1.7 s in the first second, and 270 to 510 ms from the third until the repair, against 170 ms before. | Objective within 5 s: **missed** until the repair |
| All hosts lose power, with their unsynced writes, and restart 3 s later | No violation and nothing unanswered. Refusals end 6 s after the restart, and the objective holds again after 11 s. Windows from 22 s after the restart miss it again. | Nothing lost: met. Objective within 30 s: not in every later window |
| 21 random faults in 5 minutes: 2 power losses of all hosts and 7 of one, 6 partitions, 3 pauses of two members of every group, and 3 deleted data directories in every group | No violation and nothing unanswered in 27 million operations. The [audit](../clients/typescript/audit/README.md) ran beside it on three groups, and found no violation in 95,000 operations. Invalid as a latency run. | No violation: met |

With f members down, every remaining one must vote and sign, and four carry all streams, so each block waits for the slowest.

![Goodput, refusals and p99 while f replicas per group are paused, and through a power loss on all hosts](images/fleet-power-loss.svg)

![Goodput, refusals and p99 through five minutes of random faults](images/fleet-random-faults.svg)

### Other layouts

| Groups | Hosts | Commit | `--rate-scale` | Updates/s | `read_feed` | `chat` | `transfer` | Objective |
|---|---|---|---|---|---|---|---|---|
| 60 | 420 of one core | `a29b475`, with a trace | 1 | 29,932 | 32 / 91 | 86 / 193 | 168 / 325 | **Missed** |
| 60 | The same | `b2a37a3` | 1 | 29,952 | 34 / 145 | 86 / 218 | 148 / 322 | **Missed**, invalid |
| 142 | 249 of four cores | `ac5733d` | 0.4226 | 27,577 in 12 of 13 histories | 41 / 173 | 103 / 240 | 157 / 293 | **Missed**, invalid |
| 142 | 125 of eight cores | Before `a29b475` | 1 | 70,399 | 76 / 319 | 184 / 553 | 329 / 759 | **Missed**, invalid |
| 7 | 7 of eight cores | `5fedb4d` | 1, just after the start | 3,503 | 42 / 81 | 107 / 175 | 176 / 268 | **Missed** |
| 7 | The same | The same | 1 | 3,495 | 34 / 72 | 86 / 152 | 138 / 212 | Met |
| 7 | The same | The same | 2.5 | 8,744 | 31 / 61 | 80 / 134 | 137 / 206 | Met |
| 7 | The same | The same | 5 | 17,434 | 43 / 78 | 103 / 164 | 165 / 246 | Met |
| 2 | 14 of one core; a leader's disk capped at 100 operations/s | The same | 1 | 992 | 23 / 44 | 40 / 86 | 62 / 124 | Met, no view change |

Nothing was refused. A one-core machine is 60% busy at 1x, half of it in the kernel, and its host throttles it at peaks.

When one of the 7 hosts lost power at 1x, with a replica of every group, nothing was refused. The p99 over all classes was
721 ms for one second, and the objective held again after 0.6 s.

#### Three sites

Two groups ran at 1x for 30 s with members in three sites, 3 + 2 + 2. The first two sites are 20 ms apart and hold a
quorum, and the third is 80 ms from both. The generator is in the first. Neither run changed a view or refused an
operation. The objective is for one region, and both miss it.

| Case | `read_feed` | In 80 ms round trips | `chat` | `transfer` | Blocks/s |
|---|---|---|---|---|---|
| No loss | 152 / 335 | 1.9 / 4.2 | 286 / 571 | 389 / 806 | 24 |
| Every replica loses 1% of the packets that it sends | 176 / 407 | 2.2 / 5.1 | 318 / 669 | 440 / 961 | 22 |

#### Large state and state sync

One group on one-core machines ran `beryl_peak.toml` at its share of 1x, with `preload_bytes_per_service` at 1,050,000
(0.7 GB, before `a29b475`) or 10,500,000 (7 GB, at `5fedb4d`). A download over the same network to the same disk reached 102 MB/s.

| State | Case | Received | Serving after | Rate of the transfer | Worst class p99 of the run |
|---|---|---|---|---|---|
| 0.7 GB, `--cache-bytes 41000000` | Empty disk | 885 MB | 9.4 s | 120 MB/s | 101 ms |
| The same | Away for 36 s, a scaled hour | 17 MB, 2% | 8.0 s | | The same run |
| 7 GB | Empty disk | 8,385 MB | 73 s | About 130 MB/s | 72 ms |
| The same | Away for 360 s, a scaled hour | 859 MB, 12%: **above the target** of 10% | 34 s | | The same run |

The received bytes include the live traffic meanwhile. The time is linear in the size, and the rate matches that of the plain
download. Extrapolated, 70 GB take 12 minutes. Both runs met the objective as a whole; the 7 GB run missed the windows in
which a sync ended.

The operating system's page cache holds all of the 0.7 GB, so only the 7 GB state, on 4 GiB of memory, is read from the
disk.

### Not measured

- 0.7 GB per group at 60 groups. During the preload, the four groups that shared one set of hosts changed views about 25
  times each, and two of those hosts filled their 8 GiB disks. The cause is not known.
- State sync of more than 7 GB. Loading 20 GB filled disks of 24 GB.
- Rates above 5x, and 142 groups on one-core machines.
