# Cold awaits: keeping a neighbour's latency independent of the cost of a read

**Problem.** On [one-core hosts](fleet-version-4.md#do-real-disks-and-a-state-beyond-the-memory-behave-like-the-disk-model), 1,000 invocations in 667 services each read an uncached row after every await.
A neighbour's updates took 14 s and its queries 3.6 s. Under the disk model at 500 µs, the updates had taken 373 to 887 ms.

**Reproduction.** The first guess was that the model needs a CPU time per read. Only the rate matters: `experiments/cold-reads --read-latency-us 4000` has the 8,000 reads/s of those hosts, and gave
9,963 and 6,409 ms. Real reads, with the page cache of the data directories dropped every 0.3 s, gave 3,898 and 1,277 ms once.

## Causes

| | Cause | Evidence | Rule |
|---|---|---|---|
| 1 | The read fuel is a mean, and counted against every share. The neighbour's row was in memory, but its share was 8,200 / 668 = 12 of its 100 updates per second | Updates waited ten times as long as queries | Members report the *warm* services. Their read fuel counts only against the block |
| 2 | A backlog in 64 services shrank the admission window to 470 µs of requests, although admitting less shortens no backlog of resumptions | By arithmetic: the neighbour needs 2.9 ms per second, and that window passes 2.4 at 200 ms per certificate | Only services with queued requests or calls count |
| 3 | A service with one task at a time lost any debt below a sixteenth of a block, so such services ran in the order of their arrival | With 20 reads per await, updates waited four blocks longer than queries | A debt above the service's share of a block is kept |
| 4 | The garbage estimate of a checkpoint made several serial reads for each of up to 384 samples. An almost idle memtable is named after 1.25 s, and that block waited | Seals of 2.7 to 4.8 s, each with a stall of the group; the profile of the thread's sleeps | These reads overlap on 16 threads, once they have waited 2 ms |

Cause 4 showed only after the first three were fixed: the median had fallen, and the p99 had not.

## Each change

| Change | Measurement | Before | After |
|---|---|---|---|
| 1 and 2, not separated | Quiet machine, 500 µs, updates' p50 / p99 in ms | 1,104 / 3,492, 540 / 1,812 | 184 / 354, 183 / 354, 201 / 396 |
| | The same at 4 ms | 3,601 / 5,911, 2,608 / 5,057 | 738 / 3,218, 257 / 6,423, 238 / 1,711 |
| 3 | Blocks that a short task waits beside 600 services, at 20, 50 and 200 tasks per block (scheduler test) | 30, 12, 3 | 3, 3, 3 |
| 4 | Shared machine, 4 ms, one run each: duration of a seal | 2.7 to 4.8 s | 0.3 to 0.9 s |
| | Updates' p99 beside awaits and timers, ms | 2,499, 1,921 | 693, 359, 546; 3,727 in a second run |

The quiet runs alternated `quick` builds without link-time optimization, beside other benchmarks; one run of the old build exceeded its timeout of 100 s. The 3,727 ms coincided with merge steps of 1.3 s,
which exceed their interval: at 4 ms, the model reads at most 32 MB/s in sequence.

All four together, in three alternating runs at 2 ms, with one pinned core per replica and load averages of 75 to 92. A cell has the neighbour's p50 / p99 in ms.

| Load | Request | Before | After |
|---|---|---|---|
| One row per await | Update | 3,030 / 6,092, 3,128 / 6,146, 3,242 / 6,242 | 255 / 848, 297 / 768, 318 / 937 |
| | Query | 286 / 4,301, 327 / 3,013, 307 / 3,278 | 230 / 494, 258 / 537, 276 / 567 |
| One row per timer | Update | 3,299 / 6,588, 3,481 / 6,513, 3,467 / 6,800 | 272 / 452, 267 / 638, 273 / 652 |
| 20 rows per await | Update | 4,576 / 7,545, 4,761 / 8,064, 4,697 / 7,437 | 1,046 / 2,696, 1,640 / 3,993, 1,682 / 3,635 |

The rates did not change beyond the noise: 4,200 to 6,300 rows/s before, and 4,100 to 6,100 after.

With real reads and a dropped page cache, two alternating runs of two cases each at load averages of 131 to 140 gave these figures. The rate was lower in every pair, by 11 to 27% and once by 82%; the cause was not found.
The quiet runs under the model had 15,400 to 16,700 rows/s before, and 15,000 to 17,400 with changes 1 and 2.

| | Updates' p99, ms | Thousand rows/s |
|---|---|---|
| Before | 4,861, 467, 2,296, 1,990 | 9.9, 12.4, 10.5, 13.1 |
| After | 1,823, 478, 285, 1,113 | 1.8, 9.1, 9.0, 11.6 |

## Options that were not kept

None of them was built.

| Option | Reason |
|---|---|
| No read fuel in any share | A turn of a cold service would hold 50 reads, and a wave of 667 would take seconds |
| No read fuel for a warm service at all | The mean includes its reads, so blocks would be charged too little. A service that turns cold would also have no budget |
| A replicated list of recently read keys | Each read would become a write |
| Reporting the cold services | Their number has no bound. Only a warm service with a backlog needs an entry |
| New queues before those that lag | It would save up to two blocks, but a fan-out would displace older work |

## Limits

- A neighbour waits about three blocks, which take 50 to 70 ms each while one core is saturated. That misses the objective of 250 ms at the p99.
- Services that start together have no debt, so a neighbour's updates first wait for one task of each. The last row above includes that round, which takes about 4 s there.
- A neighbour whose own reads miss gets an equal share of the disk. A backlog of requests or calls in 64 services still shrinks the admission window for all.

## Services that start together

Measured again on version 5, with 667 services and reads of 2 ms, once at a load average of about 100. The neighbour's updates had these p50 / p99:
258 / 494 ms beside one row per await, 273 / 579 ms beside one per timer, and 575 / 1,673 ms beside 20 rows per await. Beside 64 timers of about 80 ms of CPU time each, they had 2,386 / 5,326 ms.

So only the first round exceeds 1 s. Its length is the sum of one task of each service, and the scheduler knows the cost of none before it has run. None of these was built:

| Option | What stands in the way |
|---|---|
| A part of each block for the newest queues | A request that arrives in the same block as the flood stays behind it, and so do the later ones of its service |
| Ordering by the cost of each service's last task | A write per task, and a first task has no history |
| A first pass with little fuel, as for queries | Each longer transaction would run twice, and its timer, hook and logs would have to be undone |

`neighbour_does_not_wait_for_one_task_of_each_service_that_has_started_before_it` is the expected failure.
