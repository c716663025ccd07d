# No throttle outlasts its cause

**Problem.** The read fuel and the cooldowns had each kept a group at a few tasks per second, because they advanced with the work that they throttled.
A model then read every measured cost, debt, cooldown and window of execution, replica, admission and client.

**Rule.** A value that delays or refuses work returns to normal within 10 s after its cause has ended. Either time ends it, or it is *self-clocked*: it limits
only a rate of work that also corrects it within that time. "Read" means that the bound follows from the constants, and that no test measures it.

## Values that delay or refuse work

| Value | Returns to normal | Evidence |
|---|---|---|
| Read fuel | A sample of the disk each second while blocks execute, or 25 full blocks | Simulator, for each group |
| Slowdown of a service | 7 s after its last slow block. It was 10 s plus the report | Simulator, for each group |
| Slowdown of blocks; floor of the read fuel | 2 s after the last full block; with the next sample of the disk | Read |
| Cooldown | 3 s at most | `slow_services.rs` |
| Waiting for the cooldowns of others | At a short task 5 s after the last long one. **It lasted as long as the slowdown** | [slow-cooldowns](bugs/slow-cooldowns-read-fuel-is-multiplied.md) |
| Write debt | With the merges that it waits for; waiting tasks keep blocks running. **It stopped all services** | [write-debt](bugs/write-debt-stops-all-tasks.md) |
| Full memtable | Two checkpoints, which are 18 blocks | `full_disks/isolation.rs` |
| Not warm | Self-clocked: with a backlog, the balance loses a quarter per 100 ms | Test of `warm_meter.rs` |
| Call windows, disk capacity, code size, loaded modules | They have no history. The disk is measured after each 250 ms with a block, and also without blocks while it is full | Read |
| Quota of HTTP updates | 1 s, plus the overdraft of one large update | Read |
| Batch size on a slow disk, and the longer wait of requests | 8 s after the last shrink. **It took 48 blocks and more, which are 8 minutes of heartbeats** | `batches_regain_their_size_within_10_s_at_any_block_rate` |
| Interval between executions | With the pending checkpoint. Its write rate is kept between checkpoints, and corrected by the bytes of the next one | Read |
| Admission window | Self-clocked: each full batch can double it, so four restore it | `execution_backlog_shrinks_the_window_until_it_ends` |
| Base delay; overload; lost time | With one fast batch; 500 ms; a half-life of 2 s, and it only extends waits | Tests of `admission.rs` |
| Pause after a certificate | Self-clocked: it is at most 100 ms, and halves each 500 ms. **It [stayed](bugs/seed-7001589-pause-after-full-blocks.md) after blocks at a small size limit** | Tests of `pacer.rs` |
| Cost limit of a block | Self-clocked: an eighth per block, and only at a prepare latency below 40 ms | Read |
| Idle time for a returning member | 500 ms after its last report of a lag, or 5 s without a gain | Read |
| Send window of paced batches | Self-clocked: up to twice or four times per round trip | Tests of `slow_links.rs` |
| Serve budget; suspension after an invalid batch | 250 ms plus one item; 10 s | Read |
| Client: declines, attempt limit, redials, retry backoff | 1.5 s, 500 ms, 1 s, 1 s | Read |
| Client: retry tokens | 5.2 s for all 256 | Read |

A group that executes no block keeps its reported costs. They then limit the first one or two seconds of its next load.

## Values that choose a member or a timeout

They make no work wait while the group is healthy.

| Value | Returns to normal | Remark |
|---|---|---|
| Standby for stalls or link delays | 9 s. **It took up to 23 s, and longer with few commits** | `standby_ends_within_10_s_after_the_longest_stalls_at_any_commit_rate` |
| Standby for steal time, packet loss or lag | 3.5 s, about 5 s, and 1 s or two commits | Read |
| Client: standby and suspicion of a member | 2 s; a probe each 500 ms | Read |
| Penalty of a signer | 100 share timeouts, at least 2 s | Others sign meanwhile |
| Backoff of the leader's streams | Up to 32 s | The followers carry them, at two more message delays per hop |
| Penalty of a stream's server; of a member for large requests | 30 s; 60 s | Others serve meanwhile, and each is the last choice if none does |
| Timeouts of a view, of a client's attempt and of a catch-up request | About 8 blocks, 32 replies, and 30 s | A stale value delays the detection of the next fault |

The last four rows exceed 10 s, and stay. Each retry of a penalty or backoff gives a faulty or overloaded member one more stall, so a limit of 10 s would allow up to six times as many.

The debt of a service in the scheduler is no measurement. It is the lead over its fair share, limits it only while others fill the blocks, and ends when the group has no backlog.
The paced reserve of idempotency keys is a quota.

## Cost

`scripts/compare_executors.py --groups 60 --cases peak:25` on `quick` builds of `afee68ad` and `c9fa0e38`, at a load average of about 50: the new build saves 2.2, -0.9 and 1.5% of the CPU time per block.
`known-bugs/pointer_chase_delays_neighbour.py` passed once and failed once with each of `96d01a47` and `7eddb4f4`. In the failing runs, the neighbour's p90 was 178 and 333 ms.

## New seeds

Each seed ran once, with the row workload also under slow reads, and within the unchanged timeout.

| Code | Seeds | Failures | Slowest recovery |
|---|---|---|---|
| `96d01a47`, without those rows | 7000000..7000060 | [7000041](bugs/slow-cooldowns-read-fuel-is-multiplied.md) | 45 s |
| `96d01a47` with the fixes up to `c9fa0e38` | 7000000..7001400 | None | 83 s |
| `9d0d7e5c` with the fix of the standby | 7001400..7002200 | None | [106 s](bugs/seed-7001589-pause-after-full-blocks.md) |
| `2afbae4f` with the fix of the pause | 7002200..7002600 | None | 81 s |
| `cb6700e0` | 7002600..7004400 | None | 106 s |
| `7eddb4f4` | 7004400..7005200 | [7004706](bugs/seed-7004706-slow-member-never-syncs.md) | 49 s |
| `ffe5ba1c` with the fix of that seed | 7006000..7006500 | None | 78 s |
| `6012b2ef` | 8000000..8003000 | None | 87 s |

Seed 7003887 has the 106 s of `cb6700e0`. Its groups make blocks throughout, and its streams have windows of 637 bytes and delays of 29 ms. It was not traced further.
