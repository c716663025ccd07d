# slow-cooldowns: the slowdown of a service multiplies its read fuel

**Found by** a model, in seed 5000376 of the simulator on `bd435259`. It is open, and costs only time.

**Symptom.** After 120 s, two operations were unanswered, and their service still had a backlog that shrank.

**Cause.** That seed has reads of up to a second for the whole run, and a clock by which every turn takes 20 ms. Short turns thus gave three services a slowdown, which also multiplied the read fuel of their other tasks.
Those counted as long, and slow services share one cooldown. After the first 15 s, 236 cooldowns took 115 s. Without them, the seed passes.

The first guess was [slow-seeds](slow-seeds-read-fuel-throttles-group.md). With the fix of that, the seed still failed: its disks never recover.

Seed 6000451 of `445667c8` has the same cause, but fails as `Isolation`, because another group has no quorum meanwhile. A group of one member measured a second per read, and declined the updates of
a service from before that outage on. Its two services started 182 cooldowns of 129 s in total, in a run of 133 s. All moves had ended. Without the cooldowns, the seed passes.

**Why it stays.** A slowdown is the time of a turn, with its waits for the disk, divided by its fuel with the read fuel. That is what protects neighbours from dependent reads, so excluding the read fuel
needs another measurement for those. Only a service with both kinds of turns is overcharged. The seeds 5000200 to 5000399 pass on a later commit, the slowest recovery in 112 s.

**Test.** `short_task_of_a_slow_service_starts_no_cooldown_by_its_read_fuel` is the expected failure.
