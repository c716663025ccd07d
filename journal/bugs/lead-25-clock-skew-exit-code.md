# lead-25: management commands exit with 1 on a wrong clock

**Found by** a model, by reading.

**Symptom.** A script could not tell that the command may have run.

**Cause.** `get_exit_status` lacked `ClockSkew`.

**Fix.** It has the exit code of an unknown outcome, or of a request that was not executed if the group has certified the expiry.

**Test.** `clock_skew_has_the_exit_status_of_what_it_proves` in `ssc-cli`.

**Cost.** None.
