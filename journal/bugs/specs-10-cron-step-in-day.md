# specs-10: `0 0 20 * */1` runs daily

**Found by** a model tester that compared the cron library with Vixie cron.

**Symptom.** With `*/1` as the weekday, the timer ignored its day of the month.

**Cause.** Vixie cron needs both the day and the weekday to match if either field starts with `*`. The library does so only for a plain `*`.

**Fix.** The parser selects the library's conjunction for such an expression.

**Test.** Five more cases in `cron_expressions_match_known_dates`.

**Cost.** A stored timer such as `0 0 */2 * 4` changes its meaning after its pending run. `0 0 1-31/2 * 4` has the earlier one.
