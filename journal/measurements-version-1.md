# Measurements of version 1

These are the one-host runs up to `8abe893`, with the goals of that time.

## Throughput and latency

### Method

Two virtual machines, each with 32 virtual cores of a shared AMD EPYC host, one virtual disk and loopback networking, and no
other job. Their speed varies with the host's other tenants, by up to 3x within minutes, so every run is listed. Runs last 3 to 12 s,
which overweights the cold start. No run had a violation. Latencies are in ms, groups have 7 replicas, and settings are the
defaults.

```sh
ssc bench workloads/peer_mix.toml --groups 1 --replica-cores 0-6 --rate-scale 50 --duration-scale 0.3
ssc bench workloads/peer_mix.toml --groups 4 --replica-cores 0-27 --rate-scale 35 --duration-scale 0.3
ssc bench workloads/beryl_peak.toml --groups 4 --replica-cores 0-27 --rate-scale 10 --duration-scale 0.2
ssc bench workloads/beryl_peak.toml --groups 20 --duration-scale 0.2
ssc bench workloads/reads.toml --groups 1 --replica-cores 0-6 --duration-scale 0.3
scripts/plot_reports.py latency *.json --output latency.svg
```

### Machine A

Commit `ac5733d`. An idle `fdatasync` takes 0.3 ms, and 0.5 ms for seven writers at once.

| Workload | Groups | Load | Measure | Runs | Goal | Met |
|---|---|---|---|---|---|---|
| `peer_mix` | 1 | 2,500 updates/s | p50 | 2.5, 3.1, 4.2 | 4 | In 2 of 3 |
| `peer_mix` | 1 | 25,000 updates/s | p99 | 66, 253, 205 | 250 | In 2 of 3 |
| `peer_mix` | 4 | 7,000 updates/s | p50 of `set_profile` | 8.1, 4.6, 5.9 | 4 | **No** |
| The same | | | p50 of `chat` | 19.5, 11.4, 14.2 | 12 | In 1 of 3 |
| `peer_mix` | 4 | 70,000 updates/s | p99 of `chat` | 130, 160, 232 | 250 | Yes; the third is invalid, with a send lag of 10.5 ms |
| `beryl_peak` | 4 | 10x | p99 of `transfer` | 228, 154, 212 | 250 | Yes |
| `beryl_peak` | 20 | 1x | p99 of `transfer` | 264, 230, 283 | 250 | In 1 of 3 |
| `beryl_peak` | 60 | 1x | Updates/s of 30,000 | 20,085, with a median of 6.3 s for `transfer` | p99 of 1 s | **No** |
| None | 60 | `ssc dev`, no modules | Cores of all 420 replicas, and the largest one's MiB | 0.28, 24 | 1, 40 | Yes |

All 420 replicas at 1x need about half the CPU time per operation that they take now.

![p50 and p99 of peer_mix on one group of 7 against the update rate](images/throughput-latency.svg)

Each point is one run of `peer_mix` on one group. The run at 32,500 updates/s met the objective, and that at 40,000 did not.

### Machine B, against the baseline

Commit `1b38659` and the baseline `efd9ead`, run alternately. This machine is about half as fast as A, and saturated at the
higher loads. The ratio is that of the medians; a value above 1 is a gain.

| Workload | Groups | Load | Measure | Baseline | Current | Ratio |
|---|---|---|---|---|---|---|
| `reads` | 1 | 100,000 reads/s | p99 | 211, 498, 222 | 31, 31, 79 | 7.2 |
| `peer_mix` | 1 | 2,500 updates/s | p50 | 10.6, 9.5, 11.8 | 7.0, 8.5, 9.1 | 1.25 |
| `peer_mix` | 1 | 25,000 updates/s | Goodput | 19,300, 22,800, 21,400 | 18,900, 22,800, 20,500 | Within the noise |
| `peer_mix` | 4 | 7,000 updates/s | p50 of `chat` | 30.8, 30.9, 33.1 | 26.4, 28.9, 29.3 | 1.07 |
| `peer_mix` | 4 | 70,000 updates/s | Goodput | 57,200, 60,200, 59,500 | 54,800, 54,700, 54,600 | **0.92** |
| The same | | | p50 of `chat` | 1,300, 1,145, 1,210 | 512, 555, 500 | 2.4 |
| `beryl_peak` | 4 | 10x | p99 of `transfer` | 1,718, 1,425, 1,691 | 743, 1,248, 696 | 2.3 |
| `beryl_peak` | 20 | 1x | p99 of `transfer` | 1,106, 991, 1,085 | 447, 434, 414 | 2.5 |

Past capacity, admission keeps blocks about half as large as the baseline's, which halves the latency and costs goodput.

Below capacity a group with cores of its own makes blocks as fast as it can, so 7 replicas use 3 cores at 2,500 updates/s. That
time is released as the load rises, or when other processes wait for the cores.

## Roofline

All figures are from a virtual AMD EPYC (Zen 5) host with 32 cores and one virtual disk, built without LTO. Other jobs kept its
load average at 30 to 100, and the speed of one core varied by up to 2x, so ratios are more reliable than times.

### Unit costs

```sh
unshare --net --map-root-user experiments/roofline/unit_costs.py target/release/ssc 1    # or 2, for two groups of 4
```

The script runs one kind of operation on Beryl's services, and subtracts the cost of the blocks, which it measures at 400
updates/s. Values are per replica, as the range of two to four runs in a group of 7. Packets and bytes are all that
replicas and clients send, with TLS and TCP headers and acknowledgements, divided by the number of replicas.

| Unit | Bound, µs | CPU, µs | Packets | Bytes | `fdatasync` |
|---|---|---|---|---|---|
| Block | 220 without the kernel | 920 to 1,230 | 7 | 1,950 | 1.76 |
| Update: `set_profile` with 64 bytes | 5.7 | 18 to 23 | 0.02 | 233 | 0 |
| Read: `get_profile` | 0.7 | 4.3 to 4.6 | 0.01 | 100 | 0 |
| Read: the latest 10 entries, from the query cache | 0 | Below 3, the error of the subtraction | 0.01 | 184 | 0 |
| Call within the group: one delivery of a `post`, with its response | 1.3 | 6.2 to 9.2 | 0.01 | 15 | 0 |
| The same in two groups of 4, where half of the calls cross groups | 2.1 | 9.0 to 9.3 | 0.01 | 39 | 0 |

The bound is the work that the design cannot avoid, each part measured alone with warm CPU caches:

| Part | µs | Source |
|---|---|---|
| Votes, FROST and encoding of a block, as the mean of 7 replicas | 220 | [Consensus](../crates/ssc-consensus/src/consensus.md#cost-of-a-block) |
| A client signature in a batch of 128; alone it takes 14 | 4.8 | `cargo run --release -p ssc-crypto --example measure_signatures` |
| The guest of `set_profile`, of `get_profile`, and of one call of a `post` | 0.9, 0.7, 0.4 | [ABI](../docs/abi.md); a delivery is taken to cost as much as `set_profile` |
| Storing, slicing and inducting a stream message of 200 bytes | 0.8 | [Streams](../crates/ssc-messaging/src/streams.md#cost) |

A cross-group call is two messages. Here each adds about 23 bytes per replica, because a fan-out carries its payload once
per group, and less CPU time than the noise. Each slice adds a signature and 240 to 430 bytes, which dominates when many
groups exchange one or two messages per block.

So one core at 100 blocks/s has room for about 45,000 small updates/s, and a block costs as much as 50 updates. About a
third of a block's cost is TCP and `fdatasync`. On the small machines of a [fleet](../docs/fleet.md), packets
cost far more than on loopback. Operations are 3 to 7 times above their bound, mostly through misses of the CPU cache
and the TLB, which no single function dominates:

| Share of the busy time at 10x of `beryl_peak.toml` | % |
|---|---|
| Signatures | 15 |
| Guest code | 13 |
| Kernel | 12 |
| Scheduler, row cache, credits, streams and their maps | 20 |
| Copies and comparisons | 9 |
| State tree, without its jobs | 6 |
| Hashes | 5 |
| Wasm runtime | 4 |
| Flushes and merges | 3 |
| Allocator | 2 |
| Encoding, TLS and the rest | 11 |

### Growth

`cargo run --release -p ssc-execution --example beryl -- 1 growth` runs Beryl's mix without skew on seven executors in
turn. The times include flushes and merges, and no signatures or I/O. Uptime is block time.

| Services | State, MB | Uptime, s | µs per operation |
|---|---|---|---|
| 667 | 46 | 44 | 16.5 |
| **6,661** | 160 | 95 | 25.6 |
| **66,601** | 237 | 595 | 39.9 |
| 667 | **114** | 44 | 19.4 |
| 667 | **533** | 94 | 19.7 |
| 667 | 74 | **179** | 16.3 |
| 667 | 91 | **1,052** | 16.9 |

Uptime costs nothing, and 11 times the state a fifth. Each factor of 10 in uniformly used services costs 55%, because
fewer of their rows stay in the row cache and in the CPU cache.

### State beyond the cache

```sh
ssc bench workloads/large_state.toml --groups 1 --replicas 1 --replica-cores 1 --rate-scale 4 --duration-scale 0.5 \
  --cache-bytes 34000000    # or 2000000000
```

This saturates one core with uniform keys in 340 MB of state. The goal is half of the cached rate.

| Cache | Misses are served by | Operations/s | Of the cached rate |
|---|---|---|---|
| 2 GB | | 41,100, 40,600, 48,800 | |
| 34 MB | The page cache | 31,900, 35,400, 42,500 | 0.78 to 0.87, in simultaneous runs |
| 34 MB | The disk | 16,500, 15,200, 20,500 | About 0.4: **missed** |

The last row offers half the load, and evicts the state files from the page cache every 100 ms, with
`POSIX_FADV_DONTNEED`. Its reads are [prefetched](cold-state.md); the limit is their CPU time in the kernel and
the hypervisor.

### Other operations

The commands ran against `ssc dev --groups 1 --replicas 7`, and include starting the process and connecting. Times are
medians of 5 to 9 commands, or ranges.

| Case | Time |
|---|---|
| `ssc call`, `ssc query`, `ssc status` | 11 ms |
| `ssc call` with an argument of 64 KiB, and of 1 MiB | 19 ms, 37 ms |
| `ssc query` that scans and returns 10,000 of 200,000 entries | 21 ms, of which the scan takes 1.2 ms |
| `ssc deploy` of a module that the group has | 12 ms |
| `ssc deploy` of a new module of 90 to 140 KB | 73 to 105 ms |
| The same at 5x of `beryl_peak.toml` | 105 to 225 ms. The p99 of other operations rises from about 20 ms to 50 to 110 ms in those seconds |
| From restarting all 7 replicas to the first certified reply | 0.3 to 0.5 s; see [recovery](../docs/recovery.md) for a full log |
| `large_arguments.toml --groups 1 --replica-cores 0-6`: 64 to 512 KiB, 22 MB/s | p99 of 68 to 85 ms, in one run |
| `large_fanout.toml`, with the same options: a post to 10,000 feeds | 148 ms, at most 326 ms, in one run of four posts. Reads beside them have a p99 of 206 ms |

100,000 certified reads/s on one group (`reads.toml`) had a p99 of 31 to 79 ms. 420 idle replicas without modules used 0.28 cores together.

An idle replica with Beryl's four modules has 33 to 36 MiB resident, of which about 21 MiB are pages of the binary that
all replicas of a host share. Stored data adds to that, up to the [bounds](../docs/disks.md#memory) of the memtables and caches.

### Stalls

`SSC_LOG=info,ssc_node::slow=debug` logs each round of the event loop that takes 20 ms or more. In 21 s at 10x, a replica
on its own core had three, of 21 to 29 ms, while a flush or a merge had a quarter of that core. These causes remain:

| Cause | Round |
|---|---|
| A block that uses all of `max_block_fuel`, as in a large fan-out | About 40 to 60 ms |
| The first use of a module after a restart, or a deployment that is ordered before the replica has loaded its module | Up to 65 ms for Beryl's modules |

## Overload

All figures come from one shared 32-core AMD EPYC virtual machine with one disk, over loopback. *Idle* rows ran alone, with a
release build of `ac5733d` and the sources on cores 7 to 26. The others used a build without LTO under `nice -n -10`, while builds
and tests ran on cores 10 to 31; *load* is the load average at their start and end. No run had a violation or an unanswered operation. A
run is *invalid* if its p99 send lag exceeds 10 ms; latencies include that lag.

`HOT` stands for 59 groups of one replica on the shared cores, and a hot group of 7 on one reserved core each:

```
HOT="--groups 60 --replicas 1 --hot-group-replicas 7 --hot-group-cores 0-6 --replica-cores 10-27"
```

| Case and target | `ssc bench workloads/...` | Result | Load | Met |
|---|---|---|---|---|
| 20,000 calls/s from clients into one room: all run, p99 <= 250 ms | `viral_room_leader_kill.toml $HOT` | All 600,629 ran, with p99 60 and 64 ms over the whole run, the kill included. Beside builds, p99 was 103 ms (invalid) and 346 ms. | Idle | Yes |
| Its leader is killed: nothing lost, objective within 5 s | The same runs | Nothing lost or refused. Commits paused for 85 and 44 ms, and no window missed the objective. Beside builds, recovery took 0 and 2.7 s. | The same | Yes |
| The room's limit, for clients | `viral_room.toml $HOT --duration-scale 0.15 --rate-scale 3` | 60,000 calls/s with p99 239 ms and none refused; 40,000/s had p99 254 ms. Both are invalid, with lags near 100 ms. | 55-61 | |
| The room's limit, for services | `room_flood.toml $HOT --duration-scale 0.05 --rate-scale 0.3` | 120,000 calls/s with none refused, and at most 272 ms. Of 160,000/s, 145,800 were answered and the rest refused. Beside builds, the limit varied from 86,500 to 160,000/s. | Idle | |
| 3 times that limit for 5 minutes: excess refused, half of the mean for each source, flat memory under 512 MiB | `room_flood.toml $HOT --rate-scale 1.25` | Of 150 million calls, 114.3 million were refused at the senders and 35.7 million answered once. Smallest share 0.9997; no view change. Memory was 77 to 92 MiB until 200 s and 97 to 107 MiB afterwards; peak 112 MiB. | 46-107 | Yes |
| Its goodput: 90% of the limit | The same run | 118,800 calls/s, and 125,000/s in a run of 15 s on the idle host. That is 104% of the rate without refusals there, and 86% of the highest goodput. | The same | Yes |
| Its neighbours: p99 <= 500 ms, none refused | The same run, at 625 updates/s | p99 147 ms, none refused | The same | Yes |
| A third of the groups without quorum for 5 minutes: no refusal among the others, flat memory | `lost_quorum.toml --groups 60 --replicas 1 --rate-scale 0.5 --replica-cores 10-21` | Memory stayed at 69 to 78 MiB after the first minute. 1,138 operations among healthy groups were refused, about 0.05%. The run is invalid, and other benchmarks used the disk. | 107-78 | No |
| The same on reserved cores | The same with `--replica-cores 0-8` | None refused among healthy groups, which also met the latency objective. Memory rose from 50 to 82 MiB in 170 s, and then by 2 MiB. The run is invalid, with a lag of 1 s; in the 30 s after the restart, p99 stayed at 0.9 to 2.3 s. | 70-73 | Yes, but invalid |
| The same, alone on the host | The same with `--replica-cores 0-23` | None refused among healthy groups, but some of their windows missed the latency objective. Memory was 69 to 89 MiB after the first 30 s. The objective held everywhere 20 s after the restart. Invalid, with a lag of 26 ms. A run beside simulations refused 15. | Idle | Yes, but invalid |
| Clients at 5 times capacity: goodput >= 80% | `client_overload.toml --groups 1 --replica-cores 0-2 --rate-scale 27 --duration-scale 0.7` | 24,800 and 22,600/s, where capacity was 13,700/s. No view change. Completed operations had p99 0.6 s, and 0.9 s in the first second. | 94-80 | Yes |
| Back at capacity: objective within 5 s | The same runs | 0.1 s in both | The same | Yes |
| Both, with one core per replica | The same with `--replica-cores 0-6 --rate-scale 100` | 58,000 and 47,000/s, where capacity was 51,900/s. Recovery took 4.6 and 3.3 s. Both runs are invalid: at 250,000/s the generator lagged by 2.6 and 1.9 s, which prolonged the overload. | 114-97, 86-70 | Yes, but invalid |
| A service burns its fuel on 50 calls/s: neighbours' p99 <= 500 ms | `costly_neighbours.toml $HOT --duration-scale 0.5` | p99 102 ms | 54-67 | Yes |
| 100 calls/s with arguments and replies of 1 MiB | The same run | p99 309 ms; 44 calls/s answered; 173 MiB peak | The same | Yes |
| Call cycles with full windows | The same run | No deadlock; p99 96 ms | The same | Yes |
| 150,000 requests/s to one room, and 500/s to its neighbours on the same connections | `request_flood.toml --groups 1 --replica-cores 0-6 --rate-scale 60 --duration-scale 0.5` | 56,700/s completed. No neighbour was refused; their p99 was 514 ms. Invalid, with a lag of 17 ms. | 85-86 | |

Capacity for the client cases comes from `peer_mix.toml --groups 1 --duration-scale 0.2 --find-capacity` on the same
cores. [simulator.md](../crates/ssc-sim/src/simulator.md#overload) describes the same cases under small limits.

A flooded service ran about a fifth fewer calls than whole blocks would allow. With 21 overloaded replicas on 7 cores, the p99 was 1.0 to 2.2 s.

## Recovery

Each row is `ssc bench workloads/recovery/FILE OPTIONS`. The rate is Beryl's peak, 1,500 operations/s per group, unless
the row says otherwise. All processes and the generator share 10 cores of a virtual AMD EPYC host, over loopback. Other
jobs oversubscribed its remaining 22 cores and shared its disk, which raises `fdatasync` to several milliseconds. No run
had a violation or an unanswered operation. Where a cell has several figures, they are separate runs. They were taken
before commit `a29b475`, which changed the pacing; [fleet](../docs/fleet.md) has later ones.

| Fault | File and options | Target | Measured |
|---|---|---|---|
| Leader killed | `leader.toml --groups 3` | Commits within 300 ms | 30, 39, 47 ms |
| Leader paused | The same | Within 1.5 s | 1.05, 1.06, 1.08 s |
| Leader cut off | The same | Within 1.5 s | 1.02, 1.04, 1.07 s. Calls through its streams take up to 1.6 s |
| f replicas killed in every group | `f_replicas.toml --groups 3` | Objective held | Held over both runs, with commits after 44 and 47 ms. One run missed its last 5 s window, in which the 6 replicas restart on the shared cores |
| Every process restarts, four times | `restart.toml --groups 1 --rate-scale 2 --duration-scale 0.5` | Commits within 5 s, objective within 15 s | Commits after 0.6, 1.2, 1.6 and 2.5 s, as the log grows. Objective within 2.3 s |
| The same, with half a core per replica | The same with `--groups 3` | The same | Commits after 1.6, 2.6, 4.2 and 4.9 s. Nothing is refused after 5.5 s |
| Quorum killed in one group | `no_quorum.toml --groups 3` | "Unavailable" within 2 s, objective elsewhere, all calls finish | 0.17, 0.18 s. Commits 0.4 s after the restart. The objective elsewhere held in two of three runs |
| Quorum cut off in one group | The same | The same | 1.95 s. Commits 0.08 s after the repair. The objective elsewhere held |
| Wiped leader, 5 GB of state | `wipe.toml --groups 1 --data-dir /dev/shm` | 250 MB/s, p99 at most doubled | 5.7 GB of files at 1,315 MB/s, and voting after 7.2 s. p99 from 7.9 to 13.0 ms |
| The same, throttled; 1 GB at 8 times the rate | `wipe_throttled.toml --groups 1 --replicas 4 --sync-bytes-per-s 30000000 --data-dir /dev/shm` | Converges although the log is trimmed 3 times | Voting after 58 s and 8 trims. It fetched 1,423 MB for 1,427 MB of files |
| Replica away for 480,000 operations, 5 GB of state | `absence.toml --groups 1 --replicas 4 --data-dir /dev/shm` | Fetches at most a tenth | 501 of 5,806 MB, or 8.6%. Voting after 5.9 s |

The three rows with a state sync keep their data in memory (`--data-dir /dev/shm`), where `fdatasync` costs nothing. On
a disk, its write rate limits the sync; [storage.md](../crates/ssc-store/src/storage.md#performance) has that figure. At 5 GB the state is 19 times
the cache of 256 MiB, and the page cache serves the misses. Each of these rows is one run. The last one overwrites an
estimated 650,000 of the 10 million records, which is more than the 1% that the target assumes. The preload runs at
about 55 MB/s on those 10 cores.

When f paused or cut-off replicas of every group returned at once, the p99 of that second was 0.5 to 0.9 s. After a cut a few
requests took up to 4.6 s.

### A long run

`soak.toml --groups 1 --replicas 4` runs twice Beryl's rate for 18 minutes on 87 MB of service data, and restarts the
leader in each phase. This run used the oversubscribed cores, so it missed the latency objective.

| Minutes | 0-3 | 3-6 | 6-9 | 9-12 | 12-15 | 15-18 |
|---|---|---|---|---|---|---|
| Largest data directory, MiB | 349 | 362 | 350 | 356 | 350 | 349 |
| Peak memory, MiB | 395 | 408 | 408 | 409 | 392 | 391 |
| From the restart to voting, s | 1.3 | 11.9 | 1.6 | 2.6 | 1.9 | 2.6 |

The restart of 11.9 s coincided with a load average of 180. Memory includes the cache of 256 MiB.

## The TypeScript client

`SSC=BINARY node dist/test/measure.js` times one operation after another, from Node through the gateway of one group of
4. These are the medians of one run on 10 cores of an AMD EPYC host whose load average was about 50, with the data in
memory. The value goes to the service and comes back.

| Value | Anonymous read | Signed read | JSON query, not verified | Update | Update of a device, with a key |
|---|---|---|---|---|---|
| 100 bytes | 3.8 ms | 4.4 ms | 2.1 ms | 4.7 ms | 4.4 ms |
| 1 MB | 19 ms | 22 ms | 44 ms | 23 ms | 25 ms |
| A map of 5,000 entries | 10 ms | 10 ms | 5.5 ms | | |

One Node process completes about 1,200 signed reads per second.

## Events

One group of 4, one gateway and the measuring program shared 10 cores of an AMD EPYC host whose load average was about
50, with the data in memory and a release build without LTO. Each run sends 50 messages of 200 bytes to one room, 10 per
second. A delivery is timed from before the message is signed until the subscriber has read its certified batch.

```sh
ssc gateway --rate-limit 0 --max-client-connections 20000
cargo run --release -p ssc-gateway --example fan_out -- .ssc/cluster.toml 127.0.0.1:8470 beryl/room/0 10000 50 10
```

| Subscribers | Runs | Blocks | CPU of the 4 replicas | Reply to the sender, p50 | Delivery, p50 | Delivery, p99 | Gateway memory |
|---|---|---|---|---|---|---|---|
| 1 | 2 | 50 | 218 to 270 ms | 2.4 to 2.9 ms | 2.7 to 3.1 ms | 3.4 to 4.0 ms | 21 MB |
| 1,000 | 2 | 50 | 250 to 276 ms | 2.8 to 3.0 ms | 5.4 to 5.7 ms | 10 to 11 ms | 45 MB |
| 10,000 | 4 | 50 | 249 to 272 ms | 2.9 to 3.0 ms | 21 to 23 ms | 65 to 80 ms | 203 to 226 MB |

The 10,000 anonymous grants took 0.5 to 1.0 s, and 0.5 to 0.7 s of the replicas' CPU. The gateway spends about 23 µs per
delivered batch, so busy rooms with many subscribers need several gateways.

Emitting adds 2.5 µs to the [execution of a `chat`](../crates/ssc-execution/src/execution.md#speed), as the case `chat_events` of that example.

## Building and testing a service

These are for the project that `ssc new` creates, on two cores of a shared, loaded AMD EPYC host, with the crates already
downloaded. The ranges cover three runs.

| Step | Time |
|---|---|
| The first `cargo test`, which compiles wasmtime | 190 s |
| All commands of the [tutorial](../docs/tutorial.md) after the installation, including that one | 200 s |
| `cargo test` after an edit of a test | 2.3 to 2.6 s |
| `cargo test` after an edit of the service | 5.1 to 5.3 s |
| `ssc deploy` after an edit of the service | 2.5 to 3.8 s |

Within a test, a cluster with two deployments takes 70 ms, a transfer across groups 1.2 ms, and an update that stores and
returns 1 MB 90 ms. Advancing the clock costs only the work that becomes due.

## Guests

These are from one core of a shared, loaded AMD EPYC virtual machine, where repeated runs differ by up to 1.7 times. A
module runs under Winch at first. Once it is hot, Cranelift compiles the functions that have run, in the background, unless they
are too complex for that, which Rust output is above about 450 KB.

`cargo bench -p ssc-runtime --bench beryl` runs Beryl's methods against a `BTreeMap`, with payloads of 200 bytes (32
for `transfer`). The ranges cover the medians of three runs.

| Invocation | Winch | Cranelift | Fuel | Continuation |
|---|---|---|---|---|
| `get_profile`: 2 reads | 1.3 to 1.8 µs | 0.7 to 1.1 µs | 10,100 | |
| `set_profile`: 1 read, 2 writes | 1.6 to 2.3 µs | 0.9 to 1.5 µs | 13,500 | |
| `get_latest`: a scan of 10 entries | 5.4 to 5.8 µs | 3.3 to 4.7 µs | 52,200 | |
| `send_chat`: 1 call, suspend and resume | 3.1 to 3.3 µs | 2.1 to 3.3 µs | 20,000 | 198 B |
| `transfer`: 1 call, suspend and resume | 4.4 to 5.3 µs | 2.8 to 4.3 µs | 32,100 | 506 B |
| `post`: 75 calls, suspend and resume | 52 to 84 µs | 29 to 47 µs | 519,000 | 870 B |
| Loading a module of 118 KB | 41 to 72 ms | 174 to 192 ms | | |

A `memory.grow` adds about 6 µs, so a guest is fastest if its usual heap fits into the initial memory.

Ordinary code takes about 0.1 ns per unit of fuel. The slowest guest of `--bench fuel_rate`, a chain of cache misses,
takes 8 ns. The slowest module of `--bench compile_time` compiles in 1 s, and the largest peak is 172 MB.

## Rollouts, exports and imports

`ssc deploy --prefix` upgraded 16,000 Beryl profile services, or undid that, in 1.6 to 2.5 s (six runs). The cluster had 3
groups of 7 on 10 cores of a loaded 32-core AMD EPYC host, built without LTO. Meanwhile `ssc bench` offered
`workloads/beryl_peak.toml` with `profiles = 320000` and `preload_bytes_per_service = 2048`, 4,500 operations/s, and found no
violation and no refusal. Its p99 per second was 50 to 140 ms during the upgrades, against 50 ms before them.

On one otherwise idle group of 7 on the same cores, a service of 150 MB was exported in 1.8 to 2.1 s and imported in 3.9 to
4.8 s (three runs), and an empty one in under 0.1 s.

## Key generation

For 60 groups of 7, 420 host processes and the coordinator took
4.5 s together, in one run of the dev profile on 22 busy cores of one virtual AMD EPYC host, with their files in memory.

## Traces

On a loaded AMD EPYC host, `ssc trace` over two levels took 0.02 s with two suspended invocations in the group, and 0.2 s with 26,000.

## Execution

`cargo run --release -p ssc-execution --example beryl -- 1` times `execute_block` on Beryl's services in one group, with
the guests and the state tree but without signatures, network and background jobs. These are three runs of version 1 without LTO, on a
32-core AMD EPYC host at a load average of about 100.

| Case | µs per operation |
|---|---|
| `set_profile` | 5.9 to 8.8 |
| `chat` | 11 to 18 |
| `transfer` | 22 to 33 |
| `post` to 22 feeds on average | 95 to 157 |
| `read_profile` | 2.0 to 2.9 |
| `read_feed` of an unchanged feed | 0.7 to 1.2 |
| The mix of `beryl_peak.toml`, without skew | 14 to 15 |
| A post to 10,000 distinct feeds, all its blocks | 91,000 to 152,000 |
| A scan of 10,000 small entries | 1,100 |

A block with a transaction that runs out of fuel takes 8 to 14 ms. With the argument `60`, the example deploys 39,961
services in 4.9 s on one core, compilation included.
