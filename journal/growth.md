# Adding groups

## Problem

The number of groups was fixed at creation. Streams, stream roots, credit windows and clients were sized from the cluster file, and
each group started from that file. A cluster must gain groups under load, with the promises P1 to P7, without a dealer and without a restart.

## Options

| Question | Option | Verdict |
|---|---|---|
| What does a new group host? | The update reassigns slots | No. Groups apply it at different times, so a name would have two hosts or none |
| | Nothing, until ordinary [moves](moving-services.md) bring it slots | Chosen. The update commutes with handovers, and an interrupted growth is a valid cluster |
| From which registry does it start? | The cluster file, and it orders all records itself | No. Until then revoked keys are in force, and one faulty member with retired operator keys could order another version 2 |
| | An export of the registry | No. It cannot prove itself to a peer that lags, or tell whether a handover was authorized |
| | The cluster file with the updates up to its own, and only the handovers that they name | Chosen. All members derive the same records, in whatever order they learned them |
| How do stream roots grow? | Always 1,024 leaves | No. Every slice of a small cluster would carry 8 more hashes |
| | The tree gains leaves in the block that orders the update | Chosen. A slice already names its leaf count, so older ones keep verifying |
| How do credit windows shrink? | All groups agree on the switch | No. It needs a barrier |
| | Each source divides by the groups that it knows, and open calls keep their credit | Chosen. A receiver inducts unconditionally. Its queues can exceed their budget, by less than that budget, until the older calls end |
| How does a gateway's client learn a key? | It verifies the update | No. Its keys file has no operators |
| | Each group that redirects it to a new group certifies that group's first key | Chosen. That group hosted the name, so it gains no power. Two different answers are an error |
| Where do replicas go? | Place the larger inventory from scratch | No. It moves existing replicas |
| | Count the existing replicas by their addresses, and place only the new groups | Chosen |
| What does `rebalance` move? | Single services | No. Each leaves two routes, and the command would need all names |
| | Ranges of slots, on the assumption that they are alike | No. One large service would move back and forth |
| | Ranges of slots, by the measured size of each slot and the load of the busiest services | Chosen |

## Design

1. The hosts of the new groups run the key generation of `ssc cluster init`, and *stage* their keys under `growth/PLAN/`.
2. Once all have confirmed that, the operators sign an update with one `AddGroup` per group.
3. A host that sees its staged key in the registry writes the safety record, and only then copies the key into `keys/`. The staged key is
   thus the permit of the initialization, and no replica can start before it is used.
4. The command waits for unfinished moves, reads the certified routes, and moves slots from the largest groups to the new ones. Each group takes
   part in one move at a time. An order covers an eighth of a share, because it outlives an interrupted command.
   The plan is a function of the routes, so the command stores no progress.

**Groups apply the update at different times.** A replica connects to a new group as soon as it knows the record, and keeps that group's
subscriptions. It pulls and serves those streams only once its certified state has them. A new group accepts no name before every group in its
registry has answered it on a stream. So every group has the streams of a new one before a route, a fence or a relay can name it. Of two added
groups, the later one has the earlier in its first registry.

**Clients.** A connection carries records before replies. A faulty replica can withhold them, so a client that meets an unknown group asks
2f + 1 members of the group that named it.

**Backups.** A backup restarts if the number of groups changes before its cut. A restore replays each group from its own first registry. In
the restored cluster file, added groups are ordinary groups without slots.

## What failed

| Mistake | Found by | Fix |
|---|---|---|
| The design assumed that a new group sends no fence before its first offer. But a handoff redirects all groups, also one that was added after the announcement. It distrusted every answer, and kept its hold for ever | The simulator, in 2 of 36 seeds. A review by a second model had missed it | A group without names follows no redirect until it has exchanged successors |
| Predicting the tasks of a sealed lane panicked on replicas with several threads | The simulator, in 8 of 36 seeds | Sealed calls are not predicted |
| The simulator gave all members of a new group the records in one order, so it missed a genesis that depends on that order | A planted fault | It shuffles them for each member |

## Measurements

`workloads/beryl_peak.toml` for 36 s, with groups of 4. All processes shared 10 cores of one host, and the data was on tmpfs. Each row is one
run. None had a violation or a refusal. The p99 is that of transfers, the slowest class, over the whole run.

| Groups | `--max-rate` | Moved | Duration | p99 | Longest operation | Objective |
|---|---|---|---|---|---|---|
| 2 to 4 | 16 MiB/s | 679 services, 12 MiB | 3.3 s | 57 ms | 117 ms | Met in every window |
| 4, no growth | | | | 95 ms | 112 ms | Met in every window |
| 4 to 8 | 16 MiB/s | 1,333 services, 25 MiB | 7.2 s | 279 ms | 649 ms | Missed by transfers |
| 4 to 8 | 1 MiB/s | The same | 17.0 s | 240 ms | 334 ms | Met overall, missed in some 5 s windows |
| 8, after growth, the same total rate for 18 s | | | | 166 ms | 197 ms | Met in every window |

With 32 replicas on 10 cores, most of the added latency remains after the growth. So these runs do not show what separate machines reach.

## Known limits

- A group cannot be removed. One that is added and never started blocks backups and first moves between two groups, like any group without a quorum.
