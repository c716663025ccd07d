# Slow services: time that fuel does not predict

**Problem.** A timer with 700,000 dependent loads in 16 MiB raised a neighbour's median to over 600 ms. The same code on 4 KiB uses the same fuel, so
[no rule on fuel](bugs/known-27-pointer-chase-delays-neighbour.md) can tell them apart.

**Bound.** A transaction cannot be divided, so a neighbour waits for at least one: about 140 ms here.

## Decision

Members [report](../crates/ssc-execution/src/execution.md#reported-costs) each slow service's time per fuel in the message that carries their read fuel, and the group takes the (f + 1)-th largest.

| Choice | Instead of | Reason |
|---|---|---|
| The CPU time of the thread plus its waits for the disk | Wall time | Preemption on a shared host must not throttle a service. Dependent disk reads get the same treatment as cache misses |
| Timing turns only after a block that has exceeded its fuel | Always | The clock is a system call, and a turn takes a few microseconds |
| 100 ms of evidence in at least two blocks | One block | A compilation after a restart happens on all members at once |
| The slowdown multiplies the share of the service | The fuel of the block | An earlier attempt showed that such a charge displaces the neighbour from the block |
| One cooldown for all slow services with long tasks | One each | Several would otherwise take turns, and every block would be long |
| A service waits only from its first long task on | All slow services wait | That was the first version. A hot service on a cold disk is slow too, and got one turn per cooldown: 590 of its 600 short tasks still waited at the end of the test |
| A cooldown of three durations from the start of the task | Two | The next block is proposed before the task runs, and the slowdown is rounded down |

## Measurements

`known-bugs/pointer_chase_delays_neighbour.py`, alternated at a load average of about 150, with a raised scheduling priority:

| Build | Neighbour's median, ms | Its p90, ms |
|---|---|---|
| Before | 258, 379 | 405, 555 |
| With reports | 31, 158 | 193, 211 |

The p90 is one transaction, which is within the objective of 250 ms but above the script's limit of 150 ms. At a load of 47, the script and its control passed, in one run each.
At a load of 34, one run had a median of 58 ms and a p90 of 102 ms.

**Cost.** A service whose single tasks take over 50 ms, at 2 ns per fuel or more, gets a third of the time, also in an idle group. Its short tasks wait for the cooldown too.

**Limits.** The cooldown follows CPU time, so it protects nothing where a replica gets a third of a core. At a load of 105, blocks took 2.5 to 3 times the CPU time of their process, and the neighbour's p99 was 535 to 3,649 ms.
At loads of 48 to 86, six runs of the script had medians of 34 to 473 ms and a p90 of 211 to 847 ms. Queries are not timed. A member reports 16 services, each with at least 10 ms in a block, so many services that each stay below that are not limited. A [block slowdown](block-slowdown.md) for both was built and removed.
