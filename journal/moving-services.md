# Moving services

## Problem

A name hashed to a slot, and the slots of a group were fixed. So a hot or large service could not leave its group, and a
cluster could not use a new group. A move must keep P1 to P7, pause the service for at most 500 ms, and delay no other call.
Moving half of a group must not leave a routing entry per service.

| Obstacle | Why it matters |
|---|---|
| Service, module, invocation and timer IDs are counters of one group | Records cannot be copied unchanged, and responses are addressed by those IDs |
| Order comes from one FIFO stream per pair of groups | A call on a new path can overtake one on the old path, whether the caller or the callee moves |
| A queue has one lane per source group, and the lanes take turns | A call can still overtake after both have arrived |
| A request ID hashes the group | A request for the new group is another request |
| Registry records must commute | The registry cannot order moves |

## Options

| Question | Option | Verdict |
|---|---|---|
| Where are routes? | In the registry | No. Moves of one name do not commute, records are never deleted, and groups apply them at different times anyway |
| | Only at the group of the slot, which forwards for ever | No. Every call costs two hops, and the old groups of a grown cluster keep all traffic |
| | An interval map over the 64-bit name hash in each group and client, corrected lazily | Chosen. One service is an interval of length 1, and adjacent intervals merge |
| How does state move? | Export and import by the CLI | No. It has no invocations, and a dead CLI leaves a paused service |
| | Rounds over a set of dirty keys, then a freeze | No. It needs stored dirty sets, a frozen state and a test for convergence |
| | A paged copy, while each block also sends what it wrote | Chosen. The stream is a FIFO, so the copy is exact at every block boundary |
| Who decides? | Two-phase commit | No. The service is frozen for a round trip, and for as long as the destination is down |
| | The source alone, after the destination has acknowledged the copy | Chosen. There is no frozen state, and the pause is one stream hop |
| How is order kept? | Sequence numbers per caller and callee | No. State per pair, and a cost for every call |
| | A caller waits for the responses to its earlier calls | No. It deadlocks if the first call awaits the second |
| | A barrier of all groups | No. A third group without quorum would pause the service |
| | Whoever changes a path first sends a fence along the old one, and holds later calls until it is answered | Chosen |
| How do responses travel? | Directly to the current group of the caller | No. A stream repair could not tell which calls it has cut |
| | Back along the path of the call, by a relay record at each hop | Chosen. Each stream still carries the responses to its own calls |

## Design

**Routes.** Each group has a map from intervals of name hashes to groups. An entry that names the group itself is
authoritative. Any other entry names a group that has hosted those names later than this group did, so following entries ends at the host.

**Copy.** An owner or an operator permits one name or a range of slots in the destination, and then orders the move in the source. The source then works in batches of at most 1,024 services:

1. It scans its service records for the names in the range, and offers them with their size.
2. The destination checks its space, brings its own route for the range up to date, and accepts or refuses.
3. The source sends modules and pages of storage, events, logs and idempotency keys, within a window and a rate. At the end of each block it also
   sends the entries of those services that the block wrote. A service that is created in the range joins the batch. The destination stages
   everything under new service IDs to which no name refers.
4. Once the copy is acknowledged, the source sends the *handoff* at the start of one block: service records, timers and invocations. In the same
   block it changes its route, forwards the queued calls, answers the queued requests, and ends the leases.
5. The destination installs the handoff in one block, and confirms it. Only then does the source erase its copy.

Until step 4 the source may abort, and the service has never stopped. The destination can only ask for an abort, and stores what arrives until it hears of one.

**Calls to a moved service.** A group that gets a call for a name that it does not host forwards it as a call of its own, keeps a *relay* record
for the response, and sends a redirect to the source. A group changes a route only like this: it *holds* further calls for the range, sends a *fence*
along the old route, and takes as its new route the host that answers. A fence is forwarded and held like a call. The destination of a
move does the same for the calls that it had passed to the source: it holds all calls except those from the source until its fence has returned.

**Calls from a moved service.** The handoff lists the callees of the open calls, and of those that a repair has ended. The source sends a fence to them, and their hosts answer to the
destination. Until then, the destination holds new calls of the moved services to those callees. Each open call leaves a relay record in both groups.

**Lanes.** A host that answers a fence *seals* the lanes of the queues in its range. Sealed lanes run before all later calls.

**Repeated moves.** Names do not move on while a hold has calls to them. A hold of their own calls [does not delay them](bugs/flow-3-move-waits-for-paused-callee.md).

**Requests.** A group answers a request for a name that it does not host with the certified outcome `Moved`, which has the route. For an update it
records that outcome like any other, so the request cannot run even if the service returns before its expiry. Only on that outcome does a client
sign a request for the other group. Records of earlier requests stay in the old group, which their IDs name. The outcome of a suspended request is relayed to it.

**Reads and events.** The old group certifies no read from the block of the handoff on, and the new one none before it has installed the handoff. Events keep
their indices and the service ID that subscribers know. The counters of the destination are raised to those of the source, so a later service of the name has a higher ID.

**Trust.** A group used to reject a call whose caller did not hash to the source, which confines a group with more than f Byzantine members.
Now each group announces its *successors*, the groups to which it moves names, and waits until all groups have acknowledged a new one.
A group may speak for a name if a chain of successors leads to it from the group of the slot. So the first move between two groups waits, with the service running, while any group lacks its quorum.
The exception is an added group that [cannot host a name yet](bugs/known-14-unstarted-group-blocks-backups.md).

Clients trust less: only a group that the routes of a name lead to. Groups [keep each other's certified routes](bugs/known-12-moved-service-needs-original-group.md) for outages.

The permit exists because a destination installs records that it cannot check. Without it, a corrupt group could halt any other with a malformed handoff.

## Review

A second model reviewed the design before its code existed.

| Finding | Resolution |
|---|---|
| A stream repair drops pages, fences and forwarded calls | It fails the move and the relays. A hold repeats its fence after 5 s |
| A repair can also drop the handoff after the source has erased its copy | The source [retains and repeats it](bugs/tools-1-repair-drops-handoff.md) |
| Migrated idempotency keys without a service would stay behind | The move fails while the name has any |
| `Moved` for a request whose record has expired would let it run twice | The record, the expiry and the space for a record are checked before the route |
| Served time and timer time differ between groups | Expiries travel as durations, and timers keep their remaining delay. A [later review](review-operations.md) corrected both |
| Mirrored writes to a dead destination grow without bound | The move fails at 64 MiB |
| A late answer to a fence could install an older host | A destination accepts only without an open hold for the range |

## Measurements

`ssc dev` with 3 groups of 4 and the generator shared 10 cores of an AMD EPYC host. The build had no LTO, and the data was in `tmpfs`. The load was
`beryl_peak.toml` at 4,500 operations/s. Every run met the objective, without a refusal or a violation.

| Case | Duration of a move | Slowest call of the service | p99 of `post` |
|---|---|---|---|
| A room with 5,000 further calls/s, not moved | | 70 ms | |
| The same, moved 4 times; two runs | 153 to 177 ms; 160 to 308 ms | 46 ms; 52 ms | |
| 1 GB in 2 million rows, not moved | | 102 ms | 130 ms |
| The same, moved; two runs | 73 s; 73 s | 100 ms; 142 ms | 92 ms; 146 ms |
| The same, with `--max-rate 64` | 53 s | 266 ms | 91 ms |

The calls to the large service were consecutive `ssc call` processes, whose start counts. A block sends one page of 224 KiB, and 512 KiB may be unconfirmed, so a higher
rate gains little. Both are small because other calls share the stream.

`scripts/compare_executors.py` compared execution on 4 groups with a build whose checks for holds, forwarding and moves were deleted, in six runs each of `post` and the peak mix.
With the checks it took between 1.9% less and 1.0% more time. Routing every inducted call, as a group does once a route has changed, took between 1.0% less and 1.0% more.

## Keys and calls in transit

Copied idempotency keys aged in the destination while a certified handoff could not be pulled, so a retry could run twice.

| Option | Verdict |
|---|---|
| Rewrite all expiries at the installation | No. The pause would grow with the number of keys |
| Renew the staged keys periodically | No. One long block interval can still pass an expiry |
| Stage each key with an unreachable expiry that encodes its lifetime, and convert 2,048 at most per block after the installation | Chosen. A key lasts longer by the duration of its move |

An offer omitted queued calls, and the destination treated the forwarded ones as new, so nearly full disks failed accepted calls. An offer now counts
queued calls and suspended invocations. That alone is not enough, because the queue can grow and the disks can fill afterwards. So the destination
also accepts every call from the source until the fence of the arrival has returned.

## What failed

- Accepting an offer can start a hold, which takes a sequence number. That first happened after the block had written its counters, and replays with restarts diverged.
- Clients first accepted the whole range of a `Moved`, with which one corrupt group could have attracted all their requests. A route now applies only to names that lead to its sender.
- The prediction of turns for workers assumed that calls are only in the lanes of groups, and panicked on a sealed one. The simulator found it.
- A listing reads the groups one after the other, so it could miss a service in transit. Each page now has a checksum of the group's ranges, and the client repeats until they sum to 0.

## Known limits

- A rollback of either group to before a move, which takes more than f faults, leaves the names in both groups or in neither. Forwarding is bounded at 64 hops.
- Sealed lanes ignore `max_unacknowledged_response_bytes`, because one stalled group would otherwise block all callers of the service.
- A handoff is one message, so timers, suspended invocations and queued calls together have a size limit.
- `ssc trace` does not follow relays, so it shows a call that was open during a move as in transit.
- The calls of a hold are released in one block. Credits and two allowances of the disks bound them.
