# Pauses, exports, rollouts and the deletion of modules

Each of these had to leave the path of an update as it was, and to keep P2, P3 and P6.

## Pause

| Option | Why not |
|---|---|
| Reject calls | A pause would turn accepted one-way calls into losses |
| Hold clients' updates too | They share `max_queued_request_bytes` with all services, and the command that resumes would queue behind them |
| Skip the paused queue in each block | 64 queues with work shrink admission for the whole group, and each costs a heap operation per block |
| Stop suspended invocations too | A started transfer could not finish, so a service could never be made quiet for an export or a schema check |

So calls and timers wait in their lanes, which credits and timer limits already bound, and the queue counts as empty. Updates
are rejected in queue order, which proves that they never ran. The scheduler's clock numbers the stored lanes, so it must
be kept while a paused queue exists, although no service is active.

## Export

Pausing the service for the whole export was the simple option: at the measured 75 MB/s, 64 GiB is 15 minutes of downtime. A
checkpoint of the state tree is consistent too, but its pages are not certified replies, and its retention is local. The
chosen snapshot saves the preimage of each key at its first write. It costs a service without a snapshot one comparison per
transaction and one byte in its record. Preimages are expiring entries, so a client that dies leaves nothing to clean up; the
price is a lifetime that cannot be extended.

Timers were keyed by due time only, so those of one service could not be listed, and the first design would have left them out. Their
payload now has a key under the service, which costs a timer one more write and one more deletion.

Pages are sequential: 150 MB took 1.8 to 2.1 s to export and 3.9 to 4.8 s to import on a group of 7. Several pages in flight
were not tried, since they would take more of each block from other services.

## Rollout

A rollout inside the group would need a replicated job with progress, cancellation and a report. One conditional upgrade
per service from the client needs no state, and took 1.6 to 2.5 s for 16,000 services under load, against a goal of 60 s. After a
`SIGKILL` of the command, the same command upgraded the remaining 15,488. The worst second of the load, a p99 of 578 ms, came
with the first use of a module and not with the 16,000 transactions.

## Modules

Counting the continuations of each module would cost every suspension and resumption a hash-table operation. Only services, imports and
pins are counted. A module without any can start no invocation, so one pass over the stored invocations, 2,000 per block,
proves that it is free. The delay of an hour lets an upload precede its deployment.
