# Full disks

## Problem

With each replica on a 600 MiB file system, no write was refused. All four exited with `ENOSPC`, and again at each restart.
Admission knew only `group_storage_bytes`, and retained outcomes counted against nothing.

## What members report

Only the chosen option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Each replica declines requests by its own disk | Calls and timers bypass admission, and a decline cannot tell a deletion from a write |
| A flag "full" through blocks | It arrives some blocks late, and a block can write 50 MB |
| A budget of bytes to write | It needs reports in proportion to the writes, and a burst is refused although space exists |
| **The capacity of the directory** | Used plus available space does not change with own writes, so reports are rare, and a deletion takes effect without one |

Reports are signed because a batch does not name its sender. The (f + 1)-th smallest lies between two honest values.

## Shared file systems

A file system ID in the report would let a liar claim to share a disk, and would miss other groups. A file of claims needs
a common writable directory and outlives a crash. Byte-range locks on the top directory have neither problem.

A fixed reserve of 384 MiB per replica would make 420 idle replicas claim 158 GiB. So the required space is at most
`flush_bytes` plus five times the state. The price is that the log of a tiny state is not fully reserved.

## A disk that something else fills

The first plan was to make every job retryable. It would not have covered a failed `fdatasync`, the key file or an empty
directory. Closing the replica and opening it again covers all of them with the recovery code that crashes already test.

## Measurements

One group of 4 on tmpfs, default limits, rows of 100 kB from the `bulk_load` example, one run each.

| File system | Accepted | Peak use, with 750 MB of further overwrites offered | Halts |
|---|---|---|---|
| 600 MiB per replica | 145 MB | 424 MiB | 0 |
| 2,400 MiB for all four | 148 MB | 1,645 MiB | 0 |

No peer was syncing, for which about 110 MiB of the remainder are reserved.

The guess that 3/8 of the storage would hold all garbage was wrong at this size: two memtables and the least garbage that
starts a merge are already 64 MiB. The full group refused 82% of those overwrites, and accepted about 20 MB/s. After them,
a deletion freed space only with its merge.

## Small disks

All of the fixed 384 MiB were multiples of `flush_bytes`. So checkpoints now shrink with the capacity, which is replicated state. Steps by powers of
two were rejected, because more space could then have made a group refuse. Checkpoints are at least 9 blocks apart, so the leader shrinks blocks too.

A file system of 600 MiB per replica then accepted 308 MB, and peaked at 526 MiB without a halt. The full group refused 72% of 750 MB of further
overwrites, which arrived faster than it merged. The reserve for the log grew by 32 MiB, after one directory had exceeded the estimate.

## Queued calls

Refusing to induct would also hold back the responses behind a call. So a call that the disks cannot queue gets the outcome `StorageFull`, as if it had
run and grown the storage. For a paused callee that applies once growth is refused. Other queues drain by themselves and may hold refunds, so they get an
allowance after the reserve, together with open calls and suspensions, which timers could otherwise grow to their limits of gigabytes.
