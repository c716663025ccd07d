# chronicle-1: a periodic timer is lost when another service fills the disks

**Found by** a model, as the tester "chronicle".

**Symptom.** A timer that only set its successor failed with `StorageFull` after the timers of another service had filled the disks.

**Cause.** The disk check counted the successor as growth, although the timer had freed the same size. And started work could grow beyond its allowance before that began to apply, after which none was left.

**Fix.** The disk check subtracts the size of the started timer. The allowance of storage starts where the files reach the capacity, like that of calls and responses.

**Test.** `periodic_timer_continues_after_other_timers_have_filled_the_disks` in `ssc-execution`.

**Cost.** Started work can take one allowance more than before.
