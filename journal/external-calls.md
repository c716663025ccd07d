# Signals and external calls

## Problem

A service could not charge a card or wait for a webhook. A handwritten outbox with two workers sent 198 charge requests for 100 orders, and took 3,388 polling transactions. If replicas sent the requests
themselves, the server would get n copies and each member would hold the credentials.

## Where the state lives

Each kind of state needs code for moves, exports, deletion, restores, quotas and rollbacks. So both features reuse a kind that has it.

| State | Options | Choice |
|---|---|---|
| An open call or wait | A table of its own; rows in the service's storage; **a slot of the invocation** | A slot moves, ends and is restored with its invocation, and its timeout is a sleep. With rows, an imported copy of a service would send calls that nothing awaits |
| The queue of an endpoint | A range in the state tree; **an index in memory** | Each lease would scan the tombstones of all finished calls. The index is rebuilt from the slots, like the credits, and `group_credit_count` bounds it |
| Pending signals | A table; **a counter in the service's storage** | It commits with its transaction, and is in moves and exports without further code |
| The value of a signal | CBOR in that entry; **none** | No schema would cover it in an upgrade. A storage field is typed |
| The workers of an endpoint | The registry; a certificate that an owner signs; **a record per service** | Only operators change the registry, and a certificate cannot be revoked. The cost is one registration and one idle request per service, so a few services should make the calls of many |

The options that are not in bold were rejected by reasoning, and not built.

A signal wakes all waiters of its name, and the resumed transaction takes it. Handing it to one waiter would save resumptions, but an abort or a panic of that one would then lose the signal, or leave another waiter
suspended beside it.

## Leases

An idle worker has one pending request, which only reports that a call is available. A pending *lease* would save a block, but the request of a killed worker would take the next call, delay it by a lease, and turn
its possible rejection into an unknown outcome. The worker sends these requests through a second client, because a client takes a long request for a slow replica.

The first rule was: a call is rejected at its timeout if no lease was ever granted. That is wrong after a restore. The backup can precede the lease, so the restored cluster would deny a charge that the
old one has made. A call therefore stores its cluster ID, and another cluster never rejects it. The same holds for a key that the platform derives: an update that runs again after a restore gets a new one. So a
service may set the header itself, and the top-up example derives it from the client's order ID instead of a counter.

## Checks

| Check | Result |
|---|---|
| 1,000 top-ups without faults, two workers | 1,000 requests at the provider |
| The same with 25 kills each of a replica, a gateway and a worker, two moves, 5% of 503 after the charge and 10% of duplicate webhooks | The balances equal the ledger; 1,074 to 1,093 requests in four runs |
| Planted faults: no wake-up, an overwritten signal, a leased call that is rejected, a key that changes in a move | Simulator seeds 0, 2, 0 and 21 fail |

## Measurements

`cargo run --profile quick -p ssc-worker --example throughput -- .ssc examples/modules/external-service.wasm --duration-s 5 OPTIONS`, against `ssc dev --groups 1`. Each call is one signed update, and the worker has
one thread. The host is a shared 32-core AMD EPYC virtual machine at a load average of 145 to 150, so these are lower bounds. There is no run on a quiet host. In each run, the server got one request per call.

| Options | Calls/s | Update p50 |
|---|---|---|
| None: 1,024 updates in progress, bodies of 200 B | 2,521; 2,282; 2,258 | 383 to 458 ms |
| `--concurrency 256`, for 14 s; for 25 s beside a chain of draws and a compilation | 2,227; 1,102 | 104 ms; 180 ms |
| `--concurrency 1` | 22 | 44 ms |
| `--server-delay-ms 200` | 869 | 1.1 s |
| The same with `--worker-concurrency 1024 --concurrency 2048` | 2,461 | 732 ms |
| `--body-bytes 400000 --concurrency 32` | 19 | 1.6 s |

A call holds one of `max_concurrency` permits for its lease, the server's delay and its report, so 256 permits allow at most 1,280 calls/s at 200 ms. Only two bodies of 400 KB fit into a lease or a report, and a
queue has one of each in progress. Several in progress would be the next step for large bodies.

With each replica of 4 stopped in turn, a call from a new client took 272 to 403 ms, against 48 to 100 ms.

While unused, the features cost a few branches per block and per task, and one pass over the slots of a suspension. That was not measured by itself.
