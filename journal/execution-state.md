# The state and the scheduler of execution

## Problem

Every queue, continuation and open call must be in the state tree, so that a restart or a state sync continues with the
same headers. A store operation costs about 1 µs, and the budget outside Wasm is about 2 µs per request, call or response.
A key per queued call, per open call and per credit counter would exceed it several times.

## Choice

In-memory structures are authoritative within a block, and only what remains at its end is written.

- Open calls are slots in their invocation's record. Responses of later blocks are appended as deltas. Rewriting the
  record instead would be quadratic for a joined fan-out.
- Queues are stored as segments, one per FIFO and block.
- Credits and waiters are rebuilt by a scan of the invocations. With 50,000 suspended invocations a rollback takes 58 to
  94 ms. Rollbacks occur only on forks, so this was preferred to writes on every call.

The alternatives were rejected by counting store operations, and were not built.

## Profile

Beryl's peak mix in `crates/ssc-execution/examples/beryl.rs`, on a host with a load average above 100. Shares of the samples within execution,
with mimalloc: state tree 33% (its flushes included), this crate 26%, guests 17%, runtime 17%, hashing and streams 6%.
That is about 3 µs per transaction for this crate, where a transaction covers a request, or a call and its response. No
function of the crate has more than 2%.

With glibc's allocator, `malloc` and `free` took 20%. CPU seconds of the whole example with 2 groups, the three variants
running at the same time, three times:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| First version | 9.47 | 8.36 | 7.13 |
| Reuse of the FIFO buffers and of the write buffer's root node | 9.44 | 7.58 | 6.89 |
| The same, with mimalloc preloaded | 7.03 | 6.53 | 6.02 |

The reuse gains 0 to 9%, which is within the noise of this host. The allocator gains a further 13 to 26%.

## Block fuel

The first default was 40 million per block, on the assumption that a unit of fuel takes 1 ns. It takes 0.25 to 0.5 ns on
Beryl and 0.15 to 0.3 ns in an empty loop, so a block held only about 16 ms of work, or 580 distinct feed reads. The
default is now 100 million. A service that burns its fuel would fill every such block, so a service now gets only one
long task per block. Its neighbours run in the same block.

Plain start-time fair queueing forgets a service when its queue empties. A client that keeps exactly one expensive call
open would then get a whole transaction for each small task of a busy neighbour. The scheduler therefore keeps a large
debt while any other service has work.
