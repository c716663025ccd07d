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

## The TypeScript client

Each hash in Node's WebCrypto is a round trip to another thread, and a reply needs a dozen. The client also imported the key and verified the certificate for
each reply. `test/measure_cpu.ts` gave these CPU times in ms per request, with 64 at once and alone, in single runs on a busy machine:

| Variant | `fetch` alone | Anonymous read | Update |
|---|---|---|---|
| Before | 0.39, 0.77 | 1.31, 2.73 | 1.36, 2.65 |
| Cached keys and certificates, and `@noble/hashes` for small inputs, under a profiler | 0.50, 1.09 | 0.73, 2.97 | 0.78, 3.15 |
| The caches, `node:crypto` through a conditional import, and no abort of a finished response | 0.44, 1.11 | 0.60, 1.78 | 0.71, 2.31 |

The last variant was chosen, because it keeps the package without dependencies. The abort is back, because omitting it leaked listeners. `fetch` is now most of the cost.
