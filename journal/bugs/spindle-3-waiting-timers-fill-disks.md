# spindle-3, spindle-1: waiting timers take the last free space, and lose their limits

**Found by** a model, as the tester spindle. spindle-3 is a regression of [space-1](space-1-timer-fails.md).

**Symptom.** Another program left 20 MiB on each disk of 512 MiB. 1,200 waiting timers with arguments of 60 KB used that up, and the group stopped.
So did 1,200 scheduled timers of that size, after 67 s. A timer that had waited also failed at a quota that was lowered after it was set (spindle-1).

**Cause.** Each attempt stored the whole timer under a new key, and each run of a scheduled timer does so twice. No level refused those writes, and the merges that remove
the old copies need space themselves. The new key had a new sequence, which selects the limits.

**Fix.** A waiting timer keeps its record and its key, and counts as queued, like a timer of a paused service. Only its task moves to the table `WaitingTimer`.
One timer of the group checks every 60 s whether the files have space, and only then queues those tasks again. A scheduled timer above 4 KiB waits in the same way
before its run, unless both rewrites fit.

| Option | Assessment |
|---|---|
| Start no due timer while the files lack space | Timers that delete data, or that fit the allowance, would stop too |
| Keep the record, and give each timer a new due record per attempt | Built first. Both loads above passed. But 64,000 timers of 8 bytes took 6 MiB per attempt, and stopped the group after 201 s; before, they left 3 MiB |
| One check for the group, and no attempt without space | Chosen. In all three loads, no timer has a second attempt without space |

**Tests.** In `full_disks/counting.rs`: `timers_that_wait_for_disk_space_take_no_further_space`, `more_waiting_timers_than_a_block_fires_all_run_once` and
`timer_that_waits_for_disk_space_keeps_its_earlier_limits`.

**Cost.** A scheduled timer above 4 KiB does not run on such disks, even if it would delete data, and resumes up to 60 s after they have space. The first attempt of a timer still writes about 100 bytes.
The task of a waiting timer that is cancelled, moved or deleted stays until the files have space, or until no other timer precedes it. A timer that keeps setting a large successor, and smaller scheduled timers, are still only paced.
