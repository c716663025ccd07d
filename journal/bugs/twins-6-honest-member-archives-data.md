# twins-6: an honest member archived its data after a handover

**Found by** a model, as the tester "twins".

**Symptom.** All three peers reported a restarted member as forked, so it moved its state and its safety record to `abandoned-1/`.

The cause, the fix, the tests and the cost are those of [twins-1](twins-1-false-fork-after-handover.md).
