# The promise check of version 4

Model-reviewed: a model that wrote none of the system listed the promises of the main job and of the cluster operations, extended the
[audit](audit.md), and used the operations as their runbooks describe. It read the commands and the TypeScript client, and changed both.

## The promises

| Source | Promise | Audit rule |
|---|---|---|
| Brief, P1 | A certified update survives f faults per group and a restart of all | `Durability`, `Certification` |
| Brief, P2 | One response, at most one execution, a reject only if it never ran | `OneResponse`, `AtMostOnce`, `NeverRan`, `CorrectResponse`, `Conservation` |
| Brief, P3 | Calls from A to B keep their order | `Order` |
| Brief, P4 | Certified reads are linearizable | `Freshness` |
| Brief, P5 | A group without quorum refuses, and the others serve | `Quorum`, `Isolation` |
| Brief, P6 | Backpressure refuses at the sender and drops nothing; memory is bounded | `NeverRan`, `OneResponse`; the soak |
| Brief, P7 | A returning replica catches up first, also after its peers have trimmed their logs | `CatchUp` |
| SDK | Transactions are atomic, and a tail call returns the forwarder's value with one outcome | `Atomicity`, `Durability` |
| Events | Each event once and in order; none after a revocation | `Events`, `Revocation` |
| Identity | One run per idempotency key; the signer is the caller; a device stays within its delegation | `Idempotency`, `Identity`, `Delegation` |
| Services | New invocations run the new module, and suspended ones their own | `Upgrade` |
| Backups | A restore has all that was acknowledged before the backup, and finishes its calls once | `Backup` |
| Operations | All of the above hold during moves, balancing, growth, a shrink, an upgrade, a replacement, an excusal, a resize and a drain, for clients with the first keys | All |
| Operations | Each command can be interrupted and repeated; members that missed it follow; removed ones stop and erase their shares | `Handover`, `Reconfiguration`, `Drain` |

Each run ends by planting 51 violations in its last record, at least one per rule, and fails unless the checker reports each.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Harness | Port the Python checker of version 3; extend the audit | The audit. It already had moves, backups and planted violations, and it puts the TypeScript client and a gateway under every operation |
| When to kill | At random times; at log lines | Log lines. Each kill takes f + 1 members, so the group stops until their restart, and the next phase is still ahead |
| The wait of a retirement | A retention of 1 s; other faults meanwhile | Other faults. A short retention would make the duplicates of the load end as unknown. It also tests backups and an upgrade beside a closed group |
| Load for the balancer | Bursts of calls; `--tolerance 1` | The tolerance. With the default, 3 of 7 runs on the busy host saw no move within 60 s, one of them despite the bursts |

## Runs

All on a shared host with 32 cores at a load average of about 50 to 135, with
`--cluster-operations --duration-s 0 --max-hold-ms 500 --timeout-s 60`. None had a violation. A kill is one of a command with its members.

| Seed | Groups | `--concurrency` | Binary | Duration, s | Faults | Kills | Operations | Calls | Events | Longest stall, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 4, without filled logs and with a full second round | 3 of 4 | 4 | dev | 439 | 56 | 38 | 36,267 | 26,039 | 91,572 | 8.1 |
| 5 | 3 of 4 | 4 | dev | 426 | 44 | 36 | 39,692 | 30,690 | 108,798 | 1.5 |
| 6 | 3 of 7 | 2 | dev | 362 | 44 | 41 | 30,494 | 16,362 | 58,355 | 8.9 |
| 6, at the freeze | 3 of 7 | 2 | dev | 311 | 44 | 41 | 59,038 | 28,907 | 101,010 | 2.6 |
| 10, at the freeze, with `--max-hold-ms 3000` | 3 of 4 | 8 | dev | 550 | 44 | 25 | 91,750 | 108,325 | 372,508 | 3.4 |
| 1 | 3 of 4 | 4 | quick, of the frozen trunk | 384 | 44 | 36 | 73,535 | 55,437 | 195,164 | 10.3 |
| 1 | 3 of 4 | 4 | quick, of the frozen trunk | 325 | 44 | 36 | 70,080 | 53,362 | 185,015 | 3.1 |
| 1, after the last fix of the client | 3 of 4 | 4 | quick, of the frozen trunk | 349 | 44 | 33 | 66,491 | 51,696 | 180,889 | 2.5 |

The stalls include the injected outages. The three above 8 s kept no record. The last request of a round with the delay of 15 s below
[reproduces them](bugs/recorded-33-audit-stalls-at-the-end-of-a-round.md).
Seven earlier attempts failed on defects of the new audit code, and none on a rule. A rehearsal of the soak, of 400 s and with the binary from before the fixes below, had 82,852 operations, no violation and flat series.


## Findings

No run lost an update or gave a wrong answer. These came from using the operations, from the latencies in a record, and from reading the client:

| Finding | Cause | Fix and test |
|---|---|---|
| After a shrink, the first `prepareUpdate` of each new TypeScript client with old keys signed for the retired group, which never answers | Only `update` checked the route before signing | Both use one check. `growth.test.ts` fails without it |
| A stored request for an added group could not be submitted once its service had left that group | The client asked the retired group of the slot for the key | It asks the current host. `growth.test.ts` |
| Around and after a retirement, 36 operations of one run took 15 to 17 s, each during a fault of seconds | If the first route check of a read failed, the next came 15 s later, and the retired group never answers | The delay doubles from 250 ms. The slowest operation of the next run took 5.3 s. `growth.test.ts` fails without it |
| `ssc bench --cluster` hung in its setup after a shrink | It uploaded modules to retired groups | It uses the open groups. `shrink.rs` |
| `ssc service move` to a retired group reported an unknown outcome, and `ssc cluster recover` asked for "1 running members" | Neither checked for a retirement | Both refuse. `shrink.rs` |
| The dry run of a shrink accepted moves between protocol versions, which all fail | Only execution compared the versions | The plan does too. `upgrade.rs` |
| Short audits never ran a state sync, although a comment said so: a run of 5 minutes had 2 | Replicas retain 32 MiB of log, so empty ones replayed it from the start | The audit first fills the logs, and fails without a sync |

A TypeScript client with old keys trusts the key of a retired group. That gives a wrong answer only to someone who holds 2f + 1 of
its erased shares and controls the gateway, exactly as for an ended epoch. No client can fix it: such a gateway withholds every later record,
and the old keys of the other groups have the same weakness. It is now assumption A7.

These combinations worked without a change:

- After a shrink: an upgrade, growth, a backup, `backup extract`, a scrub, `ssc cluster recover`, and a worker with the first cluster file.
- A restore of backups with a closed group, a pending resize and a resized group, and then an upgrade of the restored cluster.
- After an upgrade: `ssc replay`, which now has a test, and `ssc cluster recover` of groups of 4 and 7.
- Two shrinks at once, where one fails and can be repeated.
- For 85 s under `ssc bench`, three concurrent loops of upgrades, shrinks, key rotations, cancellations, rebalancing and backups, each killed after 0.1 to 5 s.
  Of 347 commands, 92 were killed. All 13,256 requests completed without a violation, and the repeated commands finished both operations.

## Not checked

- The next version is the release for tests, which has the formats of version 4.
- Resizes beyond 10 members, a group that never started, and `--propose`. The end-to-end tests have them.
- A power loss, Byzantine members and wrong clocks; see the [audit](../clients/typescript/audit/README.md#not-checked).
