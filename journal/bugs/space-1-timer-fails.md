# space-1: a timer is lost on full disks

**Found by** a model, as the rest of [space-1](space-1-local-calls-to-paused-services.md).

**Symptom.** Another program filled the disks of 512 MiB of four replicas before 5,000 timers were due, each of which wrote 15 KB. 4,144 failed with `StorageFull`, and never ran again.

**Cause.** A timer is removed before its first transaction. Once the allowance was used up, that transaction could only fail.

**Fix.** If the disks refuse that transaction, a timer of at most 64 KiB is stored again, due after 60 s. It is an ordinary pending timer for cancellations, upgrades, exports and moves.
Storing it again was a mistake, which [spindle-3](spindle-3-waiting-timers-fill-disks.md) corrects, together with the lost limits below.
In the same run, all 5,000 timers ran once after the space was freed.

| Option | Assessment |
|---|---|
| Wait only if the transaction stores at most 64 KiB, like [a resumption](space-1-started-invocation-fails.md) | Built first. That bound protects a caller from an endless wait, and a timer has none |
| Let larger timers wait too | Each attempt rewrites the argument on disks that have no space, and [that debt](waits-1-timers-fill-disks.md) delays all services |
| Keep the timer at the head of its queue | A later timer that deletes data would never run |
| Let a scheduled timer wait | It has its retries and its next occurrence |
| Let an accepted call wait, like a timer | Calls start in order. If one that grows the storage precedes the one that deletes, the first must fail, or be passed, or both wait for good |

**Tests.** `small_timers_wait_for_disk_space_and_run_once`, in which 111 timers failed without the fix. `periodic_timer_continues_after_other_timers_have_filled_the_disks` took failed timers as its sign of full disks.
It now takes waiting ones, allows no failure, and also checks that the periodic timer keeps running.

**Later.** The tester "spindle" lowered a quota before the disks filled, and 159 of 200 waiting timers then failed at it (spindle-1). Without the fix, the full disks would have failed them. The sequence number selects the earlier limits, but also the postponements after a
clock step and the timers of a snapshot, so a new timer could not keep it. The timer now keeps its whole record.

**Cost.** Such a timer is up to 60 s late after space is freed, later timers pass it, and it keeps only the current limits. It keeps its space, also in the handoff of a move.
Beside 4,250 waiting timers, the median update of a neighbour took 24 ms instead of 21 ms, and the slowest 156 ms instead of 107 ms, in one run each on a busy machine.
