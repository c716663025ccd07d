# specs-10: `0 0 20 * */1` runs daily

**Found by** a model tester that compared the cron library with Vixie cron.

**Symptom.** With `*/1` as the weekday, the timer ignored its day of the month.

**Cause.** Vixie cron needs both the day and the weekday to match if either field starts with `*`. The library does so only for a plain `*`.

**Fix.** The parser selects the library's conjunction if the day or the weekday is `*/1`, which then equals `*`.

**First attempt.** The rule of Vixie cron, for every field that starts with `*`. It changed stored timers such as `0 6 */2 * MON`, for which version 4 documents that either field matches ([dowel-7](dowel-7-upgrade-changes-stored-timers.md)).

**Test.** Five more cases in `cron_expressions_match_known_dates`.
