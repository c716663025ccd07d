# What did not speed up execution

**Problem.** Execution is half of a saturated replica, and beside guest code no function in it has 5% of the samples. The goal was 0.6 times the CPU time
per operation. That was missed. Only [huge pages](huge-pages.md) gained, which suggests that the time goes to cache and TLB misses, and not to instructions.

Each figure is the percentage of `execute_block` saved in one of three runs of `scripts/compare_executors.py` with 3 or 4 groups, on a loaded virtual machine.
The noise is about 2%. `experiments/hot-path` has the first two rows.

| Change | `peak` | Another case |
|---|---|---|
| Together: names validated by a state machine, short outcomes hashed 16 at a time, the memtable's arena prefetched | -0.2, 0.3, -0.5 | `chat`: -1.0, -0.6, -0.9 |
| Those, predicted rows before the search of a page, and a slot found without reading the first one | -0.6, -0.1, 0.8 | `chat`: -0.1, 0.8, -0.8 |
| The executable's code in huge pages | 1.1, 5.4, -0.6 | `chat`: -2.3, -1.6, -2.0 |
| Stages on one thread, for the instruction cache: all guests of a wave run as speculations, and are then adopted | -37, -36, -35 | `read_feed`: -16, -14, -17 |
| No query cache | 2.5, -1.5, 0.5 | `read_feed`: -163, -183, -183 |

The functions of the first two rows had about 6% of the samples, and removing their work moved the stalls elsewhere. The stages ran in a shuffled
order, so that row overstates their cost. It also bounds what speculation costs a replica with several cores. **The query cache stays:** it costs
a mix with many writes nothing measurable, and makes repeated reads 2.7 times cheaper.

## Not built

| Design | Reason |
|---|---|
| Fewer records per call | Credits are not stored, records that end before a checkpoint reach no table, and a fan-out is one message per group. Writing invocations, service records and streams is 5% of a replica |
| Consecutive calls without leaving the guest | Entry and reset are 4% of execution, and the exact reset must stay |
| Profile-guided optimization in `cargo build --release` | It gains [10 to 17%](release-builds.md), more than any other change. But a committed profile needs a compiler wrapper for its path, and any change of a dependency renames the symbols in it. `scripts/build-release` trains at each build, and the deployment guide now names it |
| `-Ctarget-cpu=x86-64-v3` | The default processor of some hypervisors lacks AVX2 |
| FROST with aggregated commitments | It would save about 2% at high block rates, and leave RFC 9591 |

## Copies, purges and the clock

Each member of one group of 7 drew its switches at random, so that all variants executed the same blocks at the same time. The table has the regression of a
follower's CPU time on them, with its standard error: six runs of `one_of_60.toml` at 8x on an idle host with 32 cores, 9 s each, `quick` without LTO.

| Change, by itself | CPU time | Page faults | Kept |
|---|---|---|---|
| Records are encoded into the buffer of the log, which has spare capacity: two copies of each batch less | +0.1 ± 0.6% | Unchanged | No |
| A decoded message shares the bytes of its frame: one copy less | +0.9 ± 0.6% | Unchanged | No |
| mimalloc purges after 3 s instead of 250 ms | -0.1 ± 0.6% | -37% | No |

**A wrong guess, for the [second time](ingress.md#what-gained-nothing).** Those copies had about 2.5% of the samples, half of that in page faults. But that profile came from
a crowded host, where a replica had ten times as many faults and probably a colder cache. The first two changes were [kept later](data-path.md), for crowded hosts.

**The clock, which is kept.** The search for [slow services](slow-services.md) timed every turn after a block with a long *wall* time, at two system calls per turn. On a host whose
replicas wait for cores, that was every block. Without workers, the condition now uses the CPU time and disk waits of the block. In four runs of `peer_mix.toml` at a
load average of 70 to 100, three followers had the change, and three did not:

| | Before | After |
|---|---|---|
| Samples of the event loop in the kernel, % | 12.8, 15.1, 13.1, 12.8 | 8.4, 10.5, 9.5, 9.2 |
| CPU time of a follower in 10 s, ms | 1,630, 1,377, 1,474, 1,250 | 1,602, 1,355, 1,431, 1,211 |

That is 2 to 3% on a crowded host, and nothing on an idle one. Two earlier runs without a profile gave 1% and 4%.
