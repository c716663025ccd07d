# f paused members in every group

## Problem

On 60 groups at 5x, members 0 and 1 of every group were stopped at once. Version 4's p99 reached 5.5 s, with 8,148 refusals, and then stayed at 400 to 1,100 ms.
The target is no refusal, at most 1.5 s, and from 3 s on twice the p99 without the fault. The simulator's gray case had never shown the miss.

## What happened

`measure_paused_members` in the simulator's `failover.rs` has 14 groups with a fleet's delays. Without a slow host, the slowest update took 874 ms. The stalls of seconds need a member that
**lagged before the fault,** because no quorum had needed it. This is one such group, from a run in which it lagged by about 1.3 s.

| Time | Event |
|---|---|
| 0 s | No block is certified until that member has caught up. In other groups, a paused leader costs 0.2 s, and a paused successor 0.2 s more |
| 0.5 to 0.8 s | Acknowledgements are overdue in both directions, so five members on each side of every stream connect and probe |
| 1.1 s | The view timer replaces a healthy leader. Each member, the slow one too, takes over most streams and batches its own copy of their slices |
| 1.8 s | The members report no quorum, decline all requests and drop their slices |
| 3 s | Other groups would start to refuse calls |

## Changes

| Change | Why | Effect by itself |
|---|---|---|
| Pings for a leader go to all peers. A member that answers none, or misses four reports, is *silent* for consensus, streams, pacing, verifiers and signers at once | Each had its own timeout, and some started only with the next commit | On real processes with a paused leader and successor, commits resume after 239 and 291 ms instead of 443 and 681 |
| A stall of the own group postpones probes and takeovers by up to 2 s | The stall explains them, and they added to its backlog | In a simulated run, 11 takeovers instead of 82. The runs differ in their warm-up |
| A follower that lags waits for certificates instead of verifying, and fetches no batch that it holds unverified | Its votes cannot help before it has caught up | Verification is a seventh of a follower's CPU time on the fleet. The simulated stall did not shorten measurably |
| A client's first timeout at a silent member sends the request to all others, and the second timeout is not doubled | A client stays with a member for 500 ms, so it met the second paused one late. A request could wait for three timeouts | Not measured by itself |
| A member stays on standby for three reports after a silence. A slow member neither idles for a returning one nor serves its batches | The first report precedes the certificates that show the lag | The last two lower the simulated p99 after the resumption from 600 to 485 ms |
| Lagging members sign last | See the fleet below | Not run on a fleet |
| Fast followers attest all batches to a slow member that each quorum needs | See the fleet below | Not run on a fleet |

No rule of consensus changes. A silent leader is suspected earlier, and suspicions are not binding. Only a commit or an unanswered ping makes a member silent, and any message ends that, so no member loses its views for good.

In the simulator, three of the 14 groups have a member with 55% steal time and half the speed. Cells are the p99 in ms of updates that wait for five blocks, over three seeds. Without a fault it is about 210.

| Updates that start at | 0 to 0.5 s | 0.5 to 1 s | 1 to 1.5 s | 3 to 6.5 s | 0 to 1 s after the resumption |
|---|---|---|---|---|---|
| Before | 1,618 | 1,148 | 602 | 394 to 497 | 602, 616 |
| All changes | 1,642 | 1,075 | 559 | 411 to 467 | 416, 484 |

**So the simulated stall is unchanged.** It is the lag itself, and the simulator charges nothing for the copies of slices. An earlier run of the old code, with other random draws, had 2,157 ms and reported no quorum.

## On the fleet

One run had all but the last two changes, and other work, on better hosts than version 4's run. The p99 of all classes was 225 ms before the fault. It was 858, 1,077, 419, 285 and 317 ms in the
first five seconds, so **the start is within the target.** Then it rose to 400 to 620 ms with 8,365 refusals, and stayed there for 4 s after the members had resumed.

- **The rise followed the steal time of two hosts,** which grew from 30% and 1% to over 50%. Their four groups went from cycles of 41 ms to 77 ms, with 70 ms for each phase, so their blocks did overlap. The slowest member was busy for 94% of the time: 42% execution,
  16% log writes, 11% receiving, 11% verification and 13% the rest. Its host was 8% idle. It had no streams, and only probes from clients. [Admission](admission.md) declined the requests.
- **After the resumption, all groups took 28 ms for the second phase instead of 15,** and each follower sent 1.5 shares per block instead of 1.0. Returning members signed nothing. The choice of signers
  ignored their lag, and preferred them to members with a newer penalty.

## What failed or was rejected

- **Wrong guess: that member waits for wake-ups,** so it should execute and write on its event loop. The trace shows a saturated host instead.
- **Votes to all members** save that member a round trip. The simulated p99 fell by a tenth, about as much as the median, with free packets. On a fleet, a packet costs 55 to 100 µs at each end.
- **A lagging member could sign a header for which the leader shows f + 1 valid shares.** That would end the stall at once. But a certificate would then no longer show that f + 1 honest members have executed the block and hold its checkpoint.
- Real processes with `slow_cpu` and paused members give no usable latencies on a shared machine, where equal runs made 6 to 106 blocks/s. In three alternating pairs with `slow_network.c`, the longest gap
  between commits was 733, 583 and 862 ms before, and 487, 614 and 420 ms with all changes and other work. Nothing was refused.
- **Four pairs on an idle machine stalled for 3 to 4 s with and without the changes, because of the harness.** `slow_network.c` has one queue per process, which the full socket of a paused peer blocked. It now
  returns `EAGAIN` instead. Those pairs were not repeated.

## What stands in the way

A group without spare members is as slow as its slowest host, which must execute every block. Only less CPU time per transaction, or [less load for that group](slow-hosts.md), shortens that. A member that cannot keep up
before the fault stalls its group for about its lag. Beyond 1.8 s requests are declined, and beyond 3 s calls are refused.

`the_loss_of_a_member_does_not_stall_a_group_whose_slowest_member_lags` is the expected failure. A member whose blocks take 62.5 ms instead of 50 lags by 38 blocks after 10 s, and the stall is 2.5 s, which is
38 times 62.5 ms plus three blocks. So no timeout is left in it. Only a group that follows that member beforehand avoids it, which here would cost a fifth of its throughput, and let one faulty member throttle it.

## Following the slowest member

[`follow-lagging-member.patch`](../experiments/slow-members/README.md) leaves idle time after each block while any member reports a lag. In the harness of the expected failure, cells are the blocks in the
10 s before the loss, and the stall in s. A column is the duration of the slowest member's blocks.

| Most idle time, in % of the execution time | 100% | 110% | 125% | 190% | 400% |
|---|---|---|---|---|---|
| **None** | 199; 0.16 | 199; 1.1 | 197; 2.5 | 197; 9.0 | 197; 30 |
| 25 | 199; 0.16 | 185; 0.35 | 164; 0.45 | 161; 5.6 | 160; 23 |
| 50 | 199; 0.16 | 179; 0.16 | 160; 0.20 | 137; 3.3 | 135; 18 |
| 100 | 199; 0.16 | 177; 0.22 | 158; 0.23 | 108; 0.56 | 103; 11 |

The expected failure's stall ends, but only for a member within that limit. A slower one still stalls the group, and takes a fifth to a half of its blocks for as long as it lags, without any fault.
In the simulator, three of 7 groups had a slow host, over 6 seeds. With 50%, the p99 of the first half second fell from 1,518 to only 1,399 ms, and the latency without a fault was unchanged. So the patch is not applied.
