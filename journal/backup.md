# Online backup and restore

## Problem

Only a stopped cluster could be copied. The groups hold the two ends of each stream, so copies from different moments
contain a credit without its debit, or lose a call whose acknowledgement has deleted it at the source. The copy also held all
key shares, and its restore revived an identity under which later blocks had been certified.

## The cut

| Option | Result |
|---|---|
| Pause all groups | Rejected. One group without quorum stalls the others |
| Markers in the streams (Chandy and Lamport), with a forced checkpoint | Rejected. It adds execution rules and G² messages. A group must checkpoint before it inducts past a marker, and checkpoints are at least 9 blocks apart, so induction waits |
| Cut at one block time | Rejected. Block times of two groups are not causally ordered |
| Export each service | Rejected. It is neither consistent nor incremental, and omits suspended invocations |
| A certified checkpoint and the certified log of each group, up to causally closed heights | Chosen. The groups run no new protocol |

A block *depends* on the header that certifies one of its slices. That covers messages, acknowledgements and stream faults
without reading any of them. The command:

1. pins the named checkpoint of each group on one member;
2. reads a fresh certified height L of each group, with a request that has a new nonce;
3. after all of those, at time T, reads a second fresh height U of each group;
4. copies each log from its checkpoint to U;
5. raises the heights from L until no included block depends on an excluded header.

L covers every update that was acknowledged before the start, and every dependency of a checkpoint. The closure ends below U: a
block that existed at T can name only headers that existed at T, and block U contains a nonce from after T. So a slice whose
header is not among those from L to U is older than L. That needs all those headers. If one has no certificate, or is a handover
(whose abandoned descendants have certificates too), the command repeats from step 2.

Registry records are the other thing that groups share, and they are applied in any interleaving. The backup holds all records,
and a restore applies those that a group lacks in a further block. Every cross-group dependency must be a slice or a record.

## Copying

| Option | Result |
|---|---|
| The leases of state sync | Rejected. They keep 96 MiB plus a sixteenth of the tables, and a sync survives that only by running the merges on a local copy |
| Hard links on the replica | Rejected. They outlive a crash, and need a new file system call |
| Open file handles on one member | Chosen for version 2. They [failed](bugs/tools-9-backup-fails-on-full-group.md) with few descriptors or little space |
| All members delay the deletion of files that are not copied yet | Chosen for version 3 |

All members serve the files that they still have, so a slow one gets little of the work. Everything is verified on arrival. If
the pinning member fails or lies, the next attempt pins on another one, takes a new cut, and keeps the copied files. Files are
named by digest, which makes backups incremental and an interrupted one resumable. The index is written last.

A backup reads all data of all services, which no single operator of several can do today. So the registry lists *backup keys*,
which can do nothing else. An operator key suffices only if the threshold is 1.

## The store is not trusted

The trust anchor is the old cluster file. Records prove the keys of each epoch, certificates prove blocks and checkpoints, and
those prove the files. Certificates cannot prove that the heights belong together, so the backup key signs the index. `verify`
does not rely on that: it replays each group, and compares the indices at both ends of each stream.

Pruning and creating exclude each other through lock objects that expire, because a new backup reuses files that no index names yet.

## The restore

| Option | Result |
|---|---|
| Keep the cluster ID, with a new epoch | Rejected. Old requests would run again, and one identity would have two histories |
| Copy the services into a new cluster | Rejected. It depends on every record, and runs at the speed of consensus |
| Keep the tables, and start a new cluster from a migration block | Chosen |

The new cluster comes from the usual key generation. Its genesis inherits routing, limits, namespaces and the registry version,
so stream generations keep increasing, and it names the backup, so no two hosts restore different ones. Each host replays the log
under the old registry, executes empty blocks until a checkpoint is taken, and deletes the old records and key generations in a
migration block. It reads no other record. Stream accumulators and idempotency keys contain no cluster ID, so they continue.

The safety record is written under the permit of `ssc node init`, so a repeated restore cannot make a member vote twice.

Request IDs contain the cluster ID. A lookup of an old request would find no record, and certify that it never ran. The restored
cluster answers `Unknown` for each expiry that a request of the backup can have.

## Measurements

Four groups of 4 ran `beryl_peak.toml` at its rate per group, with the history checker. Each had 0.88 GB from a preload of 1.1 MB
per service. Replicas, generator and backup shared 10 cores of a virtual AMD EPYC host, and the data and the store were on tmpfs. The build
was a release build without LTO.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| First backup, 3.5 GB at the default rate | 19.2 s | 21.1 s | 19.3 s |
| p99 of transfers during it | 90 ms | 99 ms | 90 ms |
| p99 of transfers in the 18 s after it | 74 ms | 80 ms | 62 ms |
| Share that a second backup copies 36 s later | 10.8% | 8.9% | 9.4% |
| Its duration, and the p99 of transfers | 3.6 s, 80 ms | 3.8 s, 113 ms | 3.6 s, 74 ms |

No run had a violation or missed the objective. The command used at most 384 MiB.

A restore of one member of each group, 3.5 GB from tmpfs to the virtual disk, took 3.19 to 3.32 s in four runs. Eight `dd` with `fdatasync` wrote
as much in 1.54 to 3.65 s between those runs, so the restore reached 48% of the best rate and 114% of the worst. Most files were
durable after 2 s. The rest is the replay and the last checkpoints, which depend on the log and not on the size of the state.
`verify` took 4.4 and 4.9 s.

## What failed

- The first restore used as much memory as the backup had bytes, and 4.5 s. `object_store` reads a file on a thread of its own, and
  the allocator kept the large buffers that the restoring thread freed. That thread now reads the file itself.
- We guessed that an unsigned lookup gives a fresh height, but only queries may be unsigned. A query needs a name in that group, which
  moves can take away. A signed lookup that has already expired needs neither a name nor room for a record.
- We assumed that the normal retention keeps the log between the pin and its copy. In one of 150 simulated runs, a group with small
  checkpoints trimmed it in every attempt. A pin now also keeps the log, for 45 s after its last read.
- The planted fault that skips the verification of headers survived 48 seeds. Faulty members forged their pins so often that
  they were hardly ever asked for the log.

## Review by a second model

It found no inconsistent cut, and restored a backup from the middle of a move. Its findings became statements of the manual:

- An update of unknown outcome cannot be looked up, so only an idempotency key makes its retry safe.
- If the old cluster still runs, its timers and open calls run in both.

## Event indices and the cut in a restore

A restore reuses the event indices after the cut. A subscriber that resumed from a later index got an error only until the service
reached that index, and then missed the events in between.

| Option | Result |
|---|---|
| Skip a large range of indices | Rejected. Services rely on consecutive indices, and each new subscriber would get a gap |
| Send the index of the cut in each grant | Rejected. It needs the ancestry of repeated restores, and a rewrite of all service records |
| Add 51 bits of a hash of the new cluster ID to the service IDs that subscribers see | Chosen. Both clients already report a new ID as a gap, as after an import. A subscriber that stores no ID still cannot tell |

`restore` also trusted the signer of the index for the cut. It now compares the streams of all groups before it marks a data directory
as complete. A slice does not name the height of its header, so this takes a replay of every group on every host, which the measurements
above do not include. `--already-verified` omits it. Stream heads with proofs in the index would be cheaper, but replicas do not serve those of past heights.

## Left as it is

- The store is not trusted for integrity, but it can read the data. Encryption is left to the bucket or the file system.
- A store can hide the newest backups. `list` prints the certified time of each.
- `create` trusts the name and the length of a file that the store lists. Only `verify` reads it.
- A replay needs the execution rules of the backup, so an old backup is restored by its own release, and then migrated.
