# Journal

One file per design decision: the problem, the options with their measurements, and what failed. The files are history, and
name commits and pages as they were. [The manual](../docs/README.md) describes the system as it is.
Each file `ID-TITLE.md` in [bugs](bugs) records one bug, and [measurements-version-3](measurements-version-3.md) what the fixes cost together.

| Consensus and keys | Decision |
|---|---|
| [consensus-protocol](consensus-protocol.md) | Two phases with a stable leader, and corrections to the starting rules |
| [threshold-scheme](threshold-scheme.md) | FROST instead of threshold BLS; nonces in memory snapshots |
| [vote-collection](vote-collection.md) | The leader collects votes; all-to-all votes only across sites |
| [signature-verification](signature-verification.md) | A vectorized library for batches of signatures |
| [batches](batches.md) | Unsigned batches, and the detection of censorship |
| [pacing](pacing.md) | A group clocks its blocks on its certificates |
| [admission](admission.md) | An admission window that follows measured delays |
| [node-event-loop](node-event-loop.md) | One event loop owns the sockets and the replica |
| [pipeline](pipeline.md) | Execution is a job that starts after the vote, on its own thread if there is a core |
| [returning-members](returning-members.md) | A sync instead of a long replay, and idle time for a member that was absent |
| [time](time.md) | Separate times for blocks, timers and retention |

| Execution and streams | Decision |
|---|---|
| [execution-model](execution-model.md) | Durable awaits and an exact reset of each instance |
| [execution-state](execution-state.md) | The records and the scheduler of execution |
| [compilers](compilers.md) | Only Winch, after Cranelift for hot modules stopped groups; no unreachable code |
| [guest-sdk](guest-sdk.md) | The SDK's encoding, allocator and executor |
| [value-round-trips](value-round-trips.md) | A write fails unless its value decodes again |
| [storage-schema](storage-schema.md) | Schemas derived from serde, and checked by the group |
| [declared-codec](declared-codec.md) | One derive generates the codec and the schema; it replaces the two designs above |
| [upgrade-plan](upgrade-plan.md) | Upgrades decided from schemas, by a scan or after a drain |
| [earlier-types](earlier-types.md) | How a service remembers hidden members, withdrawn parameters and undone modules, and fences calls in transit |
| [divergence-guards](divergence-guards.md) | Running reused results again, the workload with every import, and the second execution of a block |
| [scrub-places](scrub-places.md) | One rule for what a scrub awaits |
| [guest-allocator](guest-allocator.md) | Exact block sizes and deferred coalescing |
| [service-dependencies](service-dependencies.md) | The size of a module, foreign imports and JSON numbers |
| [scheduled-timers](scheduled-timers.md) | A recurring timer stays stored during its runs |
| [external-calls](external-calls.md) | Signals, and leases for workers |
| [plain-http](plain-http.md) | Anonymous updates, origins and chunks |
| [native-signatures](native-signatures.md) | The libraries and the fuel of `verify_signature` |
| [randomness](randomness.md) | A threshold coin on the shares of the group key |
| [lifecycle](lifecycle.md) | Pauses, exports, rollouts and the deletion of modules |
| [lost-work](lost-work.md) | Refusing commands that would discard work |
| [stream-certification](stream-certification.md) | Pulled streams with verifiable prefixes |
| [credits](credits.md) | Credits from fixed budgets, without grants |
| [rollbacks](rollbacks.md) | Acknowledgements that detect a rolled-back group |

| Storage | Decision |
|---|---|
| [state-tree](state-tree.md) | A deterministic LSM tree, the log and state sync |
| [disk-space](disk-space.md) | Retention, merging and memory at a large state |
| [full-disks](full-disks.md) | Refusing growth by the members' disk reports |
| [call-windows](call-windows.md) | Reserved space instead of declined calls, and the settlement of moves |
| [slow-disks](slow-disks.md) | Spreading the wait for a checkpoint over blocks |
| [migration](migration.md) | The old binary executes the log tail of version 1 |
| [migration-to-version-3](migration-to-version-3.md) | Converting versions 1 and 2 |
| [migration-to-version-4](migration-to-version-4.md) | A refusal by the whole cluster, and a test of every record layout |
| [moving-services](moving-services.md) | Lazy routes, fences and a handoff that the source alone decides |
| [erasure](erasure.md) | Range tombstones as rows of their service, and a scrub of all files |
| [inspection](inspection.md) | Scans without snapshots, and one service from a backup |
| [shrink](shrink.md) | Closing and retiring a group |
| [growth](growth.md) | Adding groups to a running cluster, and rebalancing |
| [backup](backup.md) | A causally closed cut of certified logs, restored under a new identity |

| Clients and operations | Decision |
|---|---|
| [finding-services](finding-services.md) | How a TypeScript client passes a retired group, and who proves that it never ran a request |
| [version-5-upgrade](version-5-upgrade.md) | The first upgrade from a released binary, and the remedies for the halts of version 4 |
| [client-retries](client-retries.md) | Coalescing, and a budget for retries |
| [gateway](gateway.md) | A gateway that clients need not trust |
| [gateway-connections](gateway-connections.md) | Idle timeouts, `EventSource`, descriptors and TLS |
| [strict-inputs](strict-inputs.md) | Routes and functions declare their inputs, and refuse the rest |
| [typescript-realms](typescript-realms.md) | Type tags instead of `instanceof` |
| [bindings](bindings.md) | TypeScript bindings from the schema |
| [identity](identity.md) | Device keys, idempotency keys and wrong clocks |
| [authorization-hook](authorization-hook.md) | A declared hook instead of trial runs |
| [events](events.md) | Leases instead of subscribers in the state |
| [dev-loop](dev-loop.md) | A vendored SDK and an in-process test cluster |
| [diagnostics](diagnostics.md) | Logs and traces as certified reads |
| [monitoring](monitoring.md) | Metrics, roles and the sample of hot services |
| [registry](registry.md) | Registry records that prove themselves |
| [key-generation](key-generation.md) | Keys without a dealer |
| [membership](membership.md) | A new key and a handover for each change of members |
| [excused-members](excused-members.md) | Replacing a member while another is down |
| [resize](resize.md) | Which changes of size are safe |
| [rolling-upgrade](rolling-upgrade.md) | An upgrade as a key rotation that freezes the state |
| [drain](drain.md) | Handing over leadership and requests before a stop |
| [host-setup](host-setup.md) | Key files, host names, root and signals |
| [client-limit](client-limit.md) | Reserved connections for operators |
| [lost-quorum](lost-quorum.md) | Restarting a group that lost more than f disks |

| Speed | Decision |
|---|---|
| [main-job-levers](main-job-levers.md) | Where version 3 stands, and the gain of each possible change |
| [fleet-version-4](fleet-version-4.md) | The questions that needed separate machines |
| [fleet-version-5](fleet-version-5.md) | Where the time goes at full size, before and after the work on speed |
| [guarded-optimizer](guarded-optimizer.md) | Guarded Cranelift saves 1 to 2% of the CPU time, so replicas keep one compiler; shorter injected code |
| [data-path](data-path.md) | Copies, hashes, signatures and log writes: small gains, and the bounds on further ones |
| [execution-per-block](execution-per-block.md) | Why a block has no large fixed cost, what the bug fixes cost execution, and which prefetches gain |
| [overload](overload.md) | Admission by the slowest member of the quorum, lost time, and a client that replies clock |
| [paused-members](paused-members.md) | What stalls groups that lose f members at once, and what their slowest member does |
| [resignations](resignations.md) | What a leader's resignation costs, and why leaders may share a host |
| [restart-time](restart-time.md) | Where the time after a power loss of all hosts goes, and three changes |
| [cold-scans](cold-scans.md) | Real disks, why two disk models disagree, and the cache of gaps in tables |
| [coordination](coordination.md) | Shorter cycles, fewer packets, and the scheduling of threads |
| [tail-calls](tail-calls.md) | A copy of the response saves the first caller a block |
| [balancer](balancer.md) | The policy of continuous balancing |
| [slow-hosts](slow-hosts.md) | Less load for groups on slow hosts, which gained nothing on a fleet |
| [packets](packets.md) | Fan-out slices linger; nine other variants of the network |
| [dials](dials.md) | Bounded dials at the start of many groups |
| [call-path](call-path.md) | The cost of the host side of a call |
| [profile-version-4](profile-version-4.md) | The CPU time of version 4 beside its roofline, and the cause of each miss |
| [module-layers](module-layers.md) | The order of the modules, the remaining cycle, and handwritten code that stays |
| [flat-profile](flat-profile.md) | Changes that did not speed up execution, and why the query cache stays |
| [huge-pages](huge-pages.md) | Huge pages for the dense parts of a loaded heap |
| [proposal-attestations](proposal-attestations.md) | A proposal as the attestation of its batches |
| [guest-counters](guest-counters.md) | Counters in Wasm globals, and a codec with fewer copies |
| [cold-awaits](cold-awaits.md) | Warm services, debts and overlapped garbage samples, which protect a neighbour from cold tasks |
| [cold-state](cold-state.md) | Overlapping and budgeting the reads that wait for the disk |
| [block-slowdown](block-slowdown.md) | A reported divisor of the block fuel, and why it was removed |
| [checks-of-the-limits](checks-of-the-limits.md) | The earlier scripts, the speed and the failures of CI beside the fixes of the limits |
| [throttles](throttles.md) | Every throttle, and how it ends after its cause |
| [slow-services](slow-services.md) | Members report the services that take longer than their fuel |
| [code-cache](code-cache.md) | Compiled code on disk, and many modules |
| [timer-backlog](timer-backlog.md) | Timers overtake the backlog of other services |
| [leader-streams](leader-streams.md) | The stages of a hop on separate hosts; streams at the leader win, and shorter block cycles do not |
| [steal-time](steal-time.md) | The tail is in groups whose leader loses its CPU time; such a leader resigns |
| [gray-failures](gray-failures.md) | Link delays find slow members; view changes are a symptom |
| [paced-batches](paced-batches.md) | Large requests travel in acknowledged parts, under a window that follows the queue delay |
| [bulk-pacing](bulk-pacing.md) | Uploads, replies, slices and catch-up are paced by the round trip within the group |
| [client-overload](client-overload.md) | Bounded route checks in Rust, paced accepts in the gateway, and cheaper requests in TypeScript |
| [listeners](listeners.md) | A gateway encodes events once, joins its writes, and streams without hyper |
| [baseline](baseline.md) | The first measured commit |
| [measurements-version-1](measurements-version-1.md) | The one-host runs of version 1 |
| [measurements-version-2](measurements-version-2.md) | Version 2 against version 1 and its targets |
| [measurements-version-4](measurements-version-4.md) | The one-host targets against version 3, the time of each feature, and the duration of CI |
| [execution-speed](execution-speed.md) | Caches, and two passes over a flat profile |
| [parallel-execution](parallel-execution.md) | Workers that run guests ahead of the serial execution |
| [request-records](request-records.md) | Why the outcomes of a block are stored in chunks |
| [fleet](fleet.md) | What limits a cluster on separate machines |
| [pipeline-skeleton](pipeline-skeleton.md) | CPU time per item instead of a new consensus pattern |
| [ingress](ingress.md) | Attested signatures, cheaper replies and a cheaper generator |
| [call-cost](call-cost.md) | Batched credits, prefetching and a cheap rollback; why records stay in the state tree |
| [bookkeeping](bookkeeping.md) | Waves of tasks, inline names and cheaper records |
| [guest-cost](guest-cost.md) | Optimizing only the functions that ran, and the floor of execution |
| [checkpoint-spikes](checkpoint-spikes.md) | Pacing flushes and merges |
| [block-cycle](block-cycle.md) | Which steps of a block gain from overlapping on a real network |
| [latency](latency.md) | Fast failover, latency at low load, and fewer controller terms |
| [release-builds](release-builds.md) | Fat LTO by default, and a profile-guided build |

| Testing | Decision |
|---|---|
| [simulator](simulator.md) | Production code under seeded faults |
| [recovery](recovery.md) | Faults on real processes |
| [load-generator](load-generator.md) | An open-loop generator on the public client |
| [history-checker](history-checker.md) | Checking every benchmark run |
| [audit](audit.md) | A black-box check that shares no code with the benchmark |
| [old-release-builds](old-release-builds.md) | One Cargo run builds all releases |
| [compiler-bug](compiler-bug.md) | Finding a miscompilation in the optimized MIR |
| [regression-scripts-version-4](regression-scripts-version-4.md) | The earlier reproductions on version 4, and the tests that replace some |
| [stored-state-check](stored-state-check.md) | The state in memory must equal the one that a restart loads |
| [promise-check-version-4](promise-check-version-4.md) | The promises of the main job and of cluster operations, on real processes |
| [final-checks-version-4](final-checks-version-4.md) | Seeds, planted faults, migrations, and the second reading of changed tests |
| [final-checks-version-5](final-checks-version-5.md) | The same for version 5 |
| [test-strictness](test-strictness.md) | A second reading of four fault tests that had become less strict, and of a changed excuse of the simulator |
| [manual-reader-test](manual-reader-test.md) | Where a reader of the manual alone got stuck, and the install from a git URL |
| [suspected-bugs](suspected-bugs.md) | Which suspected bugs of version 2 were reproduced, and which were not tried |
| [leads](leads.md) | Suspected bugs that are untested or refuted |
| Reviews of [consensus](review-consensus.md), [membership](review-membership.md), [messaging](review-messaging.md), [operations](review-operations.md), [services](review-services.md), [storage](review-storage.md), [promises](review-promises.md), [declared values](review-declared-values.md), [time and recovery](review-time-and-recovery.md), [the outside world](review-outside-world.md), [version 2](review-version-2.md) and [version 3](review-version-3.md) | What reviews by a model found |
