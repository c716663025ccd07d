# seen-9: timers that have fired since an export fire again after its import

**Found by** a model, as the tester "repro".

**Symptom.** Five timers called another service. After `import --replace` of an earlier export, they did so again without a warning.

**Cause.** A replacement checked only the timers that the present service still had.

**Fix.** A replacing import is refused while a timer of the export is overdue, also with `--force`, unless it is `--paused`. The message gives their number.
Dropping them is no alternative: the imported storage waits for them, and a periodic timer would end.

**Test.** `lifecycle::continuation::replacement_does_not_silently_run_a_timer_again`.

**Cost.** Replacing a service with a periodic timer takes `--paused` and `ssc service resume`, at which the timers run again. An import under a free name has no service to
compare with, so its timers run as before.
