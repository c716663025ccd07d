# The migration from version 1

## Problem

Version 2 changes fuel, scheduling, records and the write digest, and keeps no second execution engine. So it cannot replay
the log tail of version 1. That tail cannot be dropped either. A reply leaves before its certificate is durable, because no
message waits for that record and it is written up to 100 ms later. After a kill, the last acknowledged block is therefore
often certified on no disk, and only locked.

## Options

| Option | Result |
|---|---|
| Run version 1 without clients until a checkpoint | Rejected on reading. Checkpoints follow bytes, so it takes 32 MiB of filler. Timers, streams and heartbeats make blocks after it, and other groups induct their messages |
| A signed activation of version 2 | Rejected on reading. We guessed that version 1 orders it and stops there. It does not even submit an activation that it lacks. If one were injected, its block would be locked and never certified, so it marks no agreed height |
| Cut at the highest certificate | Loses the acknowledged blocks that are only locked |
| Each member converts at its own lock, and version 2 picks one | Only the members with that lock have the state, which can be fewer than a quorum |
| Exchange the final locks, and execute up to the highest with the old binary | Chosen |

The last one is a view change among stopped members. Two quorums can have different highest locks, so it waits for all
members unless the operator excludes some. The digest of the migration block covers the safety records. A stale report or
another exclusion list thus gives another block, and costs liveness instead of safety.

## Getting the state out of the old binary

`ssc replay --write-trace` has whole write sets with expiries. Two things were missing:

- It executes only certified blocks. It verifies no signature, so a placeholder certificate in a copy of the log suffices.
- Byte-identical results need one base, and members have different durable checkpoints. The base is the checkpoint that the
  last header names. A lagging member's replay seals it in a temporary directory, which is deleted at the exit. With a pipe
  as `--reference`, the process waits after the last block while those files are linked.

## Measurements

In the stored test cluster, the last block of both groups has no certificate in any log, so a cut at the highest
certificate would have dropped it.

One group of four after a short Beryl run, with 18 MiB of tables and reports of 16 MiB, took 4.2 s with one process per
member over loopback, in memory, on a host with a load average near 50. A member wrote 5.8 MB of state files and linked
12.9 MB.

One member on which version 1 was killed with 1.2 GB, of which 1.4 million completed idempotency keys, took 14.1 s and 129 MiB of
memory on tmpfs, and 516 MiB of further space.

## What failed

- A member without state would wait for a header that names the new checkpoint, which the schedule would do half a checkpoint
  interval later. We saw this on reading, and the checkpoint of a migration block is named at once.
- An excluded member kept all its old state files for its sync to reuse. The handover certificate in its key file named an
  old checkpoint, the sync found that manifest locally, and the replica stopped on its version. It now keeps only tables.
- The first run of the stored cluster stopped on a record of a running idempotent request, whose conversion did not exist
  yet. Opening the state, which the migration does as a check, reads no such record; only completing the work finds it.
- It also found that an export in progress lacked a record that version 2 requires, and was reported as expired.
- A planted fault that ignored the locks passed the scenario with unfinished work, whose last acknowledged update is not
  its last block. A separate test kills an idle group right after one reply.

A later review by a model compared every serialized type with version 1, and found no table without its conversion. It found two faults:

- A conversion held its whole table and all its writes in memory, and idempotency keys may have 64 GiB. It now reads pages, and the
  migration block flushes a run per `flush_bytes`.
- After an interruption between the freeze and the rename of the backup, `--cancel` reported no change and left the directory frozen.

## Left as it is

Until the first certificate, a member without state cannot verify the lock on the migration block. It logs that a handover
lock is invalid, and dials again. In one run on loopback it started its sync 0.3 s later.
