# Logs and traces

Both had to cost nothing while unused, and to be readable only by those who may manage a service.

## Logs are replicated state

A buffer in each replica costs no writes. But it is empty after a restart or a state sync, differs between replicas, needs
its own authorization, and lets one faulty replica invent lines. A ring in the state tree is read like any certified read.
Its key is the line's index modulo 512, so a new line overwrites the oldest without a read or a deletion.

The price is that an unsigned query cannot log, because a replay skips it. `TestCluster` still prints those lines.

## Traces search instead of indexing

| Option | Cost for every call that outlives its block |
|---|---|
| A trace ID in each call | 32 bytes on the wire and in the record |
| An index from origin to invocation | A write and a deletion |
| The callee's name in each slot | About 20 bytes per call of a fan-out |
| **A search by the origin that each invocation already stores** | 7 bytes per invocation, for its start time and method index |

The search reads 2 MiB per request. With 26,000 suspended invocations in one group, a trace of two levels took 0.14 to
0.19 s, against 0.02 s with two. It runs after the block has written its queues, since the caches before that point hold
changes that the tree lacks.

A slot has only the hash of its callee's name. The name is still in the outgoing stream until the callee's group
acknowledges it, which is the usual case for a group without quorum, and the search reads it there. If the group fails
after the acknowledgement, the trace names only the group. Asking a surviving replica would give an uncertified answer.

## Tests

Four planted faults each failed one test: an abort that kept its sleep counted, a log that was dropped with its
transaction, a trace without authorization, and a trace that reported a task after it had left its segment. The random
workloads abort about 8 invocations per seed, and 40 seeds passed.
