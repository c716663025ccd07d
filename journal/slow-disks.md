# Slow disks

## Problem

A load of 0.7 GB into four replicas on one disk of 100 MB/s caused 21 view changes and stalls of up to 6 s. Blocks ran at full
speed until one had to name an unfinished checkpoint, and the view timer ran during that wait. The target was no view change
and no gap of 500 ms.

## Where to wait

| Option | Verdict |
|---|---|
| A token bucket at admission | Not built: timers, calls and small requests that write much would bypass it |
| The leader delays proposals | Not built: one slow disk would slow the whole group |
| **Each replica delays execution** | The quorum sets the speed, and all sources of writes are covered |

## Steps

The disk is a model: a preloaded library makes `fdatasync` wait for its bytes in one FIFO queue. Each cell has the duration
and the longest gap between outcomes for 700 MB. Other work kept the host at a load of 30 to 120 on 32 cores.

| Step | Runs | Rows of 100 kB | Rows of 1 MB |
|---|---|---|---|
| Only exclude the wait from the view timer | 3 | 118 to 121 s, 3 to 4 s | |
| Intervals, and batches of half the target block | 1 | 125 s, 825 ms | 127 s, 1 s |
| Batches shrink to 1/16; the leader limits blocks after an own wait | 1 | 138 s, 463 ms, 1 view change | A request expired |
| Members report slow disks; the queue holds requests 5 s longer | 1 | 171 s, 335 ms | 158 s, 2 s |
| Log segments are prepared outside the flush lane | 3 | 141 to 143 s, 311 to 383 ms | 134 to 137 s, 544 to 857 ms |
| A rate window of 8 s, a safety factor of 1.6, intervals of at most 650 ms | 3 | 152 to 154 s, 373 to 504 ms | 144 to 145 s, 770 to 854 ms |

Smoothness thus costs about 30% more time than stalling. The target is missed for rows of 1 MB, of which a checkpoint has
only 17. On tmpfs without the model, three alternating runs took 6.0 to 6.6 s with the throttle and 5.8 to 7.6 s without it.
Three earlier pairs on a busier host took 6.3 to 40 s and 5.6 to 26 s.

Later steps, with release builds at a load of 45 to 100:

| Step | Rows of 100 kB | Rows of 1 MB |
|---|---|---|
| Merges of 4 runs | 120 s, 318 ms | 120 s, 583 ms |
| The safety factor adds at most 80 ms; half the merge speed for large rows | 115 and 117 s, 440 and 471 ms | 115 to 119 s, 469 to 589 ms |
| The estimate includes the syncs of the seal | 122 s, 253 ms | 122 s, 560 and 584 ms |
| Merged parts of inputs do not count as garbage | 109 and 127 s, 231 and 325 ms | 110 to 127 s, 448 to 622 ms |
| The same runs, gap between commits | 279 and 320 ms | 363, 370, 378 and 504 ms |

A gap between outcomes includes the client and the lag of the replica that answers. Commits are found by polling; in the run with 504 ms, no replica
had more than 434 ms between two blocks of the load.

## Wrong guesses

- Half of the target block per batch was far too much: twelve batches can be uncertified at once.
- The view change was a resignation. Log writes on the event loop made the leader appear slower than its peers.
- Declining the excess starved single large requests for 30 s, because only four complete per second.
- The leader's own wait did not show that the group is slow. It often executes a block after the certificate.
- The last step gained nothing on real processes. It is for jobs that report progress in bursts, as in the simulator,
  where the seeds with a gap above 1 s fell from 2 of 30 to none. Without the throttle, all of 20 seeds had 2.5 to 5 s.

## Limits

Reads share the shrunken batches with updates. The slowest replica executes certified blocks without intervals, so it can
still wait for its own checkpoint in one piece, while the other three continue.
