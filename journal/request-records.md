# Request records in chunks

## Problem

Each update looked up and wrote one random key, which a flush sorted and merges rewrote. In a saturated replica under `peer_mix.toml`,
deduplicating and completing requests took about 8% of the event loop.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| One record per block, and an index of all retained requests in memory | About 16 million entries at 50,000 updates/s, and a restart must read them all |
| A filter before the lookup | Leaves the write, the flush and the merges |
| Chunks per block and 8 ms of expiry | A request names its expiry, so its bucket is loaded on demand. Only unexpired requests need memory, 4 bytes each |

Clients choose their expiries, so a bucket ends at 64 KiB and further records get keys of their own. A pending request also has its own key,
because it can outlast its chunk. Migrated records keep theirs. An outcome is now kept up to 7 ms longer.

## Result

One group of 4 on four cores of a loaded host, at 60,000 offered updates/s. The later build also hashes the reply leaves of a block together.

| | Before | After |
|---|---|---|
| Thousands of updates/s, in three alternating runs | 45.4, 39.6, 39.6 | 43.3, 41.8, 42.7 |
| Samples of the last run in the state tree, on the event loops | 3,174 | 2,347 |
| In flushes | 970 | 485 |
| In other background jobs | 2,604 | 1,977 |

That is about 4% of a replica's CPU time per update at equal time in signature checks, and within the noise of the goodput. Sorting and searching chunks takes back about 1.5%.
The generator has one clock. Clients whose clocks differ by seconds produce smaller chunks and gain less; that was not measured.
