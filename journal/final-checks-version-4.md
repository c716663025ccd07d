# The final checks of version 4

All ran on one shared machine with 32 cores, at a load average of 35 to 140. They were run and judged by a model.

## Simulator

Seeds 1000000 to 1006799 ran once each. From `ec703418` on, they include the [check of the stored state](stored-state-check.md). The features were frozen at `a4bc72c5`.

| Commit | Seeds | Longer timeout | Failures | Other seeds that recovered after more than 120 s |
|---|---|---|---|---|
| `1093bda9` | 3,020 | No | 18 | 1 |
| `ec703418` | 770 | Yes | 0 | 6 |
| `a4bc72c5` | 1,040 | Yes | 1 | 7 |
| `0d62572e` | 1,770 | Yes | 3 | 13 |
| `e608f87c` | 50 | Yes | 0 | 1 |
| `306e5a3a`, with that timeout reverted | 150 | No | 2 | 0 |

No seed violated a safety property, but a seed that times out skips the final check of its history. All 24 failures are time limits, and about one seed in 160 fails without the longer timeout.

- **Slow reads (20 seeds).** A third of the seeds makes the replicas measure 10 ms to 1 s per disk read, also after the faults end. With the small `max_block_fuel` of a seed, one task then fills a block or starts
  a cooldown, so a group runs 3 to 7 tasks per second. Four of the 20 were traced; the others have slow reads and the same message. Seed 1005103 instead took 33 s of the 30 s after a clock fault.
  `operations_finish_in_time_with_slow_reads` is the expected failure. Ending the slow reads with the faults was not tried: the meter forgets over 4,096 reads, which takes minutes at that rate.
- **Slow blocks (4 seeds).** Seeds 1001479, 1003881, 1006330 and 1006386 have network delays of 21 to 30 ms, and 3 to 7 blocks per second. Their traces show answers until the end.
  The last three pass all checks with a limit of 600 s. The first, of `1093bda9`, was not run to its end.

**A wrong step.** For 3,630 seeds, those with slow reads got 10 or 22 minutes if an operation was answered every 120 s. All of them finished their workload, the slowest after 325 s, and all but 1005103 passed.
But its second reader found that a tenfold slowdown would pass too, so it was reverted. Most seeds of the last column fail again.

Seeds 2000000 to 2000023 of the excusal, resize, shrink and upgrade scenarios passed at `f84ea4ca`.

## Planted faults

All 124 are caught, but not in one run: 51 at `1093bda9`, 65 at `46bc28b5`, and 8 at later commits by the same steps without the script. The 68 that seeds catch are in the
[table](../crates/ssc-sim/src/simulator.md#planted-faults), and their seeds pass without the faults. Four needed a seed above 80.

| Fault | Finding | Now |
|---|---|---|
| `resize-keeps-assignment` | It had been removed. It is not harmless: a group of 7 would keep three links, which two faulty members and one faulty peer can cover | A test compares the links with those of a group that started with the new size |
| `response-across-repair` | Not caught. A repair now allocates an ID, so the two calls of its test no longer shared one | The test tries four offsets |
| `retirement-loses-successors`, `unstored-trust-removal` | The 12 seeds of the shrink scenario caught each at one commit and missed it at another | Each has a test in `ssc-execution` |
| `reply-before-certificate` | Its patch applied, but no longer compiled | Fixed |
| `unverified-slice-messages`, `no-stream-probes` | The simulator did not catch them within 17 minutes of CPU time each, which is a few hundred seeds. Why it has become slower at that is not known | They name tests of `ssc-messaging` |

## Migration

`scripts/test-migration` passed 37 of 37 tests at `46bc28b5`, from versions 1, 2 and 3.

At `0d62572e`, twice: version 3 ran `beryl_peak.toml` on 3 groups of 7 at 4,500 operations/s, and was killed under load. Its 1.7 GB migrated in 20 and 10 s. The four Beryl modules were deployed during the next run of 60 s,
and another run followed. No run had a violation or an unanswered operation. None met the latency objective, at a load average above 100.
In the second attempt all 2,001 services took their modules. In the first, 4 of 800 profiles were refused and kept their module. The message was not kept; the likely cause is the drain timeout of 2 s.

## The reproductions of earlier bugs

[An earlier run](regression-scripts-version-4.md) explains the changed results. A first pass at `1093bda9` found one regression: the sources of the TypeScript client needed the `imports` of its package.json,
so public-10 and six client scripts could not load them. The client now finds the modules of Node at run time.

After the freeze, at `a4bc72c5`, `0d62572e` or `e608f87c`, the 14 scripts for version 3 pass, and 139 of the 151 for version 2.

| Script | Reason |
|---|---|
| known-10, backup-5, outside-13, services-2, -4, -8, -12, -13 and -14 | The changed results of the earlier run |
| known-9 | Its module has no hook |
| known-13, known-27 | Known issues. The p90 of known-27 was 513 ms at a load of about 100, and 165 ms at 49; its limit is 150 ms |

The six scripts that migrate from version 1 ran with version 3 as the old binary; `scripts/test-migration` has the chain. storage-6 needs 250 blocks per second, and passed only in its third run, at a load of 49.
In the first pass, known-28 did not reach its height in time, and moves-10 exceeded its 45 s, as it [does on an overloaded host](bugs/moves-10-move-starved-by-writes.md). Both passed in the second.

## Second reading of changed tests

| Change | Verdict |
|---|---|
| `check_moves` accepts a failure for an upgrade or a closure | Weaker: it did so in every scenario. Now only with an upgrade, or if the destination is closed |
| The chain check links the first header of a version by its checkpoint | Weaker: it checked neither the parent digest nor the time. Both must now be those of the checkpoint's header |
| Migration harness: 300 s for a deployment, a replayed read is signed again, a timeout per 100 transfers | As strict. All three apply to the old release, before the migration |
| The last backup of a seed must retry | As strict for the product, with one more assertion. The name `backup_retry` no longer shows that random faults cause a retry |
| `lost_quorum_shows_in_metrics_status_and_streams` has ranges of counts | As strict for the stalled call: the test still requires a backlog of exactly 1. It no longer counts the earlier messages, which include grants |
| The full-disk bound of `calls_that_a_moved_caller_holds_during_an_outage_leave_space_for_their_release` | Weaker by design: call windows reserve space, so 53 values fit during the outage instead of over 70, and the rest afterwards. The bound was 44, and is now 50 |
| The simulator empties a directory whose `fallback-keys` it has corrupted (seed 1190) | As strict for all other errors. That member already counts among the f faults. The promise is narrower, and [documented](host-setup.md) |
| `try_forced_deletion` expects `ServiceMoving` instead of `Conflict` | As strict: it requires one exact outcome, and the counts of runs are unchanged |
| A forged copy of an anonymous update explains one more run | As strict, with a wider fault model: without a forgery no second run passes |

## After the last fix

The [promise check](promise-check-version-4.md) ran once more on `306e5a3a`, with seed 11. It found no violation, and caught its 51 planted ones. Only the simulator and documents have changed since.
The README's demo passed in a fresh clone.

The same binary then ran the soak for 21 minutes on the otherwise idle machine: 20 rounds of faults, 248,963 operations and no violation. Memory, descriptors and disk use stayed within their tolerances.
The p99 of updates between faults was 31, 30 and 39 ms in the three thirds of the run.
