# Clients under overload

## The Rust client

**Problem.** Beyond its capacity, the client completed nothing and grew to gigabytes ([client-collapse](bugs/client-collapse-under-overload.md)).

**The first guess was wrong.** A round of the I/O thread started all queued requests but read at most 1 MiB per replica, which looked like a livelock.
Bounding the requests of a round left the collapse as it was: 1,409 operations/s against 624, on a busy machine.

**Cause.** A profile showed the thread answering status requests. One refused request marked its group as failed. Every later request then ran a route
check of its own, with status requests, a probe and timers, and those caused more refusals.

**Decision.**

- A decline for overload is no failure within 2 s of a certified reply. The reply is needed because one faulty member of a stopped group could otherwise suppress all checks.
- At most 16 checks per group run beside prepared requests, so a group that has really failed does not take the thread from the others.
- The bound per round stays, because it keeps the excess of a saturated thread where it costs nothing. With `fail_fast`, callers are refused while a backlog
  lasts over 100 ms. Without it, the newest request starts first once the oldest has expired: in arrival order, all would expire in a lasting overload.
  Only seeded tests with simulated time cover these two rules.

`beryl_peak.toml --groups 1 --replicas 4 --replica-cores 0-15 --duration-scale 0.14 --drain-timeout-s 1`, three alternating runs on an otherwise idle machine with 32 cores:

| Offered per second | Goodput before | After | Peak memory of a process before | After |
|---|---|---|---|---|
| 180,000 | 91,559; 93,078; 100,489 | 97,235; 102,256; 100,059 | 0.8 to 1.0 GB | 0.8 GB |
| 360,000 | 5,005; 5,368; 4,167 | 97,293; 94,963; 103,970 | 12 to 16 GB | 1.0 GB |

The client already collects a group's requests for up to 8 ms, so coalescing needed no change.

## The gateway

**Problem.** A gateway without spare CPU time accepted every connection, and then worked on each request after its client had left.

**Decision.** An empty task must get through the queues of the threads before the next connections are accepted. So the open connections come first, and the excess waits in the kernel.
Status 503 was not built: if a refusal costs a third of a request, twice the saturating rate leaves half of the goodput. The price was that a new client of a saturated gateway got a timeout and no refusal, until [recorded-26](bugs/recorded-26-saturated-gateway-refuses-nothing.md).

`listeners overload` sends public queries in an open loop, and a reply counts if it arrives within 2 s. Answers per second in three alternating runs:

| Gateway | Offered | Before | After |
|---|---|---|---|
| One core of a quiet machine | 16,000 | 2,986; 4,218; 5,673 | 11,435; 11,296; 10,208 |
| | 32,000 | 2,521; 1,532; 2,667 | 13,338; 10,437; 9,857 |
| | 64,000 | 2,856; 2,181; 2,898 | 16,061; 10,563; 8,728 |
| A fifth of a core of a busy machine, at most 2,317 per second | 4,600 | 623; 156; 91 | 2,019; 1,871; 1,982 |

The quiet gateway was already saturated at 16,000, so its peak is unknown. Its memory peaked at 406 to 513 MB before, and 126 to 253 MB after.

## The TypeScript client

Each hash in Node's WebCrypto is a round trip to another thread, and a reply needs a dozen. The client also imported the key and verified the certificate for
each reply. `test/measure_cpu.ts` gave these CPU times in ms per request, with 64 at once and alone, in single runs on a busy machine:

| Variant | `fetch` alone | Anonymous read | Update |
|---|---|---|---|
| Before | 0.39, 0.77 | 1.31, 2.73 | 1.36, 2.65 |
| Cached keys and certificates, and `@noble/hashes` for small inputs, under a profiler | 0.50, 1.09 | 0.73, 2.97 | 0.78, 3.15 |
| The caches, `node:crypto` through a conditional import, and no abort of a finished response | 0.44, 1.11 | 0.60, 1.78 | 0.71, 2.31 |

The last variant was chosen, because it keeps the package without dependencies. The abort is back, because omitting it leaked listeners. `fetch` was then most of the cost.

Node therefore uses `node:http`, unless the application has customized `fetch`. In three alternating runs at a load average above 100, with 64 requests at once:

| Transport | Anonymous read | Signed read | Update |
|---|---|---|---|
| `fetch` | 0.83, 0.81, 0.73 | 1.10, 0.95, 0.88 | 0.80, 0.81, 1.00 |
| `node:http` | 0.44, 0.33, 0.43 | 0.58, 0.59, 0.54 | 0.50, 0.54, 0.50 |

One run at a load average of 65 gave 0.41, 0.46 and 0.43. A request alone still takes 1.7 to 2.3 ms.
