# Client: coalescing and retries

## Cost per operation

At 100,000 operations/s over 420 replicas a connection sees one request every 4 ms, so a client that spreads each
request and writes it at once pays a write and a wake-up for each. Two rules avoid that: consecutive requests stay with
one member for 20 ms, and a busy I/O thread works in rounds of 1/16 of the observed latency. Only the second was
measured alone, with the `load` example (mock of 60 groups of 7, a block every 25 ms, a third of the operations signed),
in three alternating pairs on a shared host with a load average near 90.

| `max_coalescing_delay` | I/O threads, µs per operation | Their context switches | Whole process, µs |
|---|---|---|---|
| 0 | 13.8, 14.1, 15.0 | 0.175, 0.100, 0.147 | 25.4, 27.2, 28.3 |
| 4 ms | 8.5, 10.8, 9.8 | 0.028, 0.025, 0.024 | 19.1, 23.8, 21.7 |

With rounds, an operation costs 0.21 writes, 0.05 reads, 0.42 system calls in all, one heap entry as its timer, and 6.9
allocations including the generator's task. The top symbol is Ed25519 signing. One run at 200,000/s kept up, at 20 µs
per operation. The mock polls instead of blocking, so these writes do not pay for waking a server.

## Retries

The budget is a token bucket per group, filled by completions (1.25 each) and slowly by time. Tying it to new requests
instead would let an overload fund its own retries. A factor above 1 lets a backlog drain at a growing rate. The
constants are reasoned, not tuned; a test checks the bound and the drain.

One proof covers all replies of a message, so an attempt must outlive its operation. Otherwise a request that another
replica answered first would make its neighbours unverifiable.

`fail_fast` is off by default: it keeps an open-loop generator's backlog from growing, but an ordinary caller would have
to handle each leader change itself. A replica also declines requests that it has already forwarded when it loses
quorum, so `Unavailable` proves nothing, and a timeout after any attempt is reported as `Unknown`.
