# A member that returns to a saturated group

## Problem

Members execute at the same speed. With full blocks, one that had been away for 30 s gained 20 of 667 blocks in 40 s, and the next crash stopped its group for
30 s ([pressure-1](bugs/pressure-1-returning-member-keeps-its-lag.md)). A sync started only when the log was trimmed, which depends on bytes.

## Options

The figures are from the in-process test, with blocks of 50 ms.

| Option | Result |
|---|---|
| Only a sync by cost | A checkpoint is up to two intervals old, and that lag stays. After a restart without any absence, the member was 80 blocks behind 15 s later |
| Only idle time | It takes three times the absence. After 30 s away and 15 s back, the member was at height 361 of 842 |
| Idle time for any member that lags | Not built: the group would follow its slowest host, which a fleet always has |
| The leader delays its proposals | Not built: its followers would have to excuse that wait, and a faulty leader would leave none. Execution already waits for the disk, and extends the timeouts meanwhile |
| **Both, with idle time that a member earns by its absence** | Chosen |

**The sync.** After 2 s of replay, the member projects the rest from its mean execution time, and compares that with a transfer of all its tables at 100 MB/s.
The past time counts too, so a replay that hardly gains ends in a sync. The guess that a wrong choice costs only a little time was [wrong](bugs/anvil-3-endless-sync-replaces-replay.md), so the sync is a trial with a timeout. A member whose log has all blocks replays them, because after a
restart of all members nobody has the checkpoint.

**The idle time.** A member that catches up says so with its height. While its lag keeps reaching new minima, each peer waits for half of the execution time after each block, out of a credit.
That is twice the execution time during the member's silence. The first version had no more, and the test showed that a restart replays blocks from before the absence. So each connection adds 5 s, except [after a restart of all members](restart-time.md).
There, [the blocks that a member lacks](bugs/lead-absence-before-restart-earns-no-idle-time.md) count instead.

## Cost

A saturated group loses a third of its throughput while a member catches up. One that cannot catch up costs that for up to 30 s. A faulty member can cause that again and again, by reconnecting and reporting a falling lag. A group that
executes for less than two thirds of its time loses no throughput.

## Other limits than fuel

`experiments/returning-member` ran real processes on a crowded machine, once per figure. They are the time until the member serves after 30 s away.

| Blocks are limited by | Before | After | Cause and change |
|---|---|---|---|
| Log bytes | 9 s | 17 s | It syncs 24 MB before and 53 MB after, at 10 MB/s. One pair does not show whether that is chance |
| State bytes | 74 s | 10, 12 s | The replay waited for checkpoints, which its meter left out, so it never tried a sync. Those waits now count |
| Disk reads | 82 s | 35, 25 s | Cold caches raised the lag for over 5 s after the sync, which ended the credit for good. That timeout now starts after the missed execution time, up to 25 s |

With equal disks that limit the group, the member then kept the lag of one checkpoint in `a_member_catches_up_with_a_group_whose_blocks_wait_for_checkpoints`. Waits for the disk now earn idle time too, which
is spent only while the disk has no work. At any other time it would only replace a wait.

**The target of 15 s is missed with reads.** The sync took 9 s, and the member then executed more slowly than the group until its cache was warm, for about 10 s.
That slow replay could also [start the next sync](bugs/cold-return-repeats-sync.md). `a_member_serves_within_15_s_after_an_absence_of_30_s` is the expected failure: it takes 5 s with a warm cache, and 24 s if 150 blocks take twice as long.

`ssc status` names the phase, and both rates once a sync or a replay has lost ground for 20 s. It does not say whether the processor, the disk or the link is the cause.

## How long does a return take with the largest state?

One machine has no disk for four copies of a state that exceeds the memory of a replica. So `c51d9d28` ran one group of 4 on hosts of two cores and 8 GiB, with 24 GB of free disk each.
The load was the first phase of `recovery/absence.toml`, with 16 MB preloaded per service. The state had 11.3 to 13.3 GiB, or over half of those disks.

| Case | Offered, and completed operations/s | The member serves after |
|---|---|---|
| Killed for 30 s, three times | 40,000; 20,000 | 28, 44 and 35 s. It replayed 710 to 790 blocks, and never synced |
| An empty disk, once | 7,500; all | 54 s, of which the transfer took 49 s |

**The target of 15 s is missed there too.** The member gained 18 to 28 blocks per second, while its group made about 21. The history of the first case has no violation. That of the second was not checked, because the
hosts were given back before its generator had ended. The member's host lost about 1% of its time to the hypervisor in the first case, and over 10% in the second. A state of 70 GB fits none of the available disks.

## A return while another member fails

A model, as the tester tally, saw a saturated group resume only 6 to 9 s after one member had returned and another had failed. The stall is real, and is that of [paused-members](paused-members.md#what-stands-in-the-way):
every quorum now needs the returning member, which votes once it has executed the blocks that it lacks. After a restart, those include [the replay from its checkpoint](restart-time.md).

`measure_swap.py` in `experiments/returning-member` ran a group of 4 under 24 clients of a service that computes, three times per case, at a load average of 80 to 250. The stall lasts until three more blocks are applied.

| Beside the kill of one member | Lag, blocks | Stall, s |
|---|---|---|
| Nothing: the control | 0 | 0.1, 0.3, 0.1 |
| Another resumes after a pause of 2 s | 24 to 32 | 0.8, 0.7, 0.9 |
| The same after 6 s | 108 to 118 | 1.7, 1.8, 2.0 |
| Another restarts after 2 s | 118 to 147 | 3.5, 3.1, 2.6 |
| The same after 6 s | 216 to 236 | 3.5, 13.6, 3.5 |
| Two others restart at once, without an absence | 177 to 195 | 4.4, 7.1, 3.0 |

In an earlier run that sampled the heights, the returning member executed from its first half second until the end of the stall, so no timeout is in it. During the 13.6 s, two unrelated clusters on the host stalled too, and a member
that the group did not need took 10 s for the same replay.

Without a host, `simulated-swap.patch` gives these stalls in s. The simulator pauses two of 7 members and then two others, and its cells are the time until the first reply over three seeds.

| Absence | 0 s | 2 s | 6 s | 30 s |
|---|---|---|---|---|
| Simulator, blocks of 2 ms on average | 0.04 to 0.07 | 0.2 | 0.8 to 0.9 | |
| Simulator, blocks of 50 ms on average | 0.2 to 0.3 | 1.0 to 1.2 | 3.4 to 4.7 | |
| In-process group of 4, blocks of 50 ms | 0.1 | 2.1 | 3.5, with a sync | 3.7, with a sync |
| The same with a restart | 1.6 | 3.2 | 3.0, with a sync | 3.1, with a sync |

**The tester's figure also contained its own overload.** It was the time until a new probe had completed an awaited call in each group, and each probe waited for the previous one. Its script, with chosen cases, printed 10.1 s for the control,
in which no remaining member reported a lost quorum and a probe had taken 4.6 s before the fault. It printed 10.7 s after a pause of 2 s, again with a quorum, and 9.3 s after a restart, where the group stood still for 5.1 s while 92 blocks were replayed in 4.6 s.

Nothing was changed. The ways to shorten the stall are [a vote without execution](paused-members.md#what-failed-or-was-rejected) and [more checkpoints](restart-time.md#options-that-were-not-built), which were both rejected.
