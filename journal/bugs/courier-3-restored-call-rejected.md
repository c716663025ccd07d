# courier-3: a restored cluster reports a sent charge as not sent

**Found by** the model tester "courier", on real processes.

**Symptom.** A backup held an invocation that awaited before its external call. The old cluster sent that call. The restored one made it again, had no worker yet, and answered `Rejected`.

**Cause.** Only the calls that the backup itself held were treated as possibly sent.

**Options.**

| Option | Why not, or why |
|---|---|
| No rejections in a restored cluster | A service could never again tell that a request was not sent |
| No rejections for some time | A sleep, a pause or a full queue can delay the old work for longer |
| The restore marks the work of the backup | Certificates cover the calls in streams, so those cannot change |
| New work carries a mark of its cluster | Chosen |

**Fix.** A request that was accepted after the time of the backup starts a *lineage*: 15 bits of a hash of the cluster ID. Its calls carry it in the unused bits of their depth, and its timers in their record. An external call without it ends as `Failed`, never as `Rejected`.

**Test.** `only_work_that_has_begun_after_the_backup_gets_a_rejection` passes both kinds of work through sleeps, timers, schedules and calls between groups.

**Cost.** Three bytes per caller in a stream and up to five per timer, only in a restored cluster. A chain of timers that began before the backup, and an imported timer, get no rejections there. If a restored cluster is itself backed up and restored, both have the same lineage with a probability of 1 in 32,767. [Three gaps](rivet-1-upgraded-cluster-rejects-sent-calls.md) were found later.
