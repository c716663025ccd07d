# dowel-7: the upgrade to version 5 changes the timers of deployed modules

**Found by** a model tester of the fixes of specs-10 and reports-2, with `cluster_upgrade_changes_timers.py`.

**Symptom.** After `ssc cluster upgrade 5`, without a deployment: (a) `0 6 */2 * MON` needs both fields to match, and (b) setting an interval again no longer postpones it.

**Cause.** (a) The fix of specs-10 took the whole rule of Vixie cron, although version 4 documents that either field matches. (b) The fix of [reports-2](builder-3-timer-set-again.md), by design.

**Fix.** (a) Only `*/1` counts as `*`. (b) Not changed. A service that sets its interval in every call, and one that postpones it in every call, make the same host calls, so only one meaning can hold. The meaning of version 4 loses runs, and the other has `cancel_timer` and `from_delay_ms`. The changelog has the step to take before the upgrade.

**Test.** `cron_expressions_match_known_dates`, whose cases `0 0 */2 * 4` and `0 0 15-21 * */7` have the dates of version 4.
