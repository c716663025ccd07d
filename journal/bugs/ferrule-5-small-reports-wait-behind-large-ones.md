# ferrule-5, ferrule-6: Small reports of a worker wait behind large ones

**Found by** a model, as the tester "ferrule".

**Symptom.** At 20 Mbit/s, large responses of 45 services made 8 of 22 small calls of another service fail. Behind a backlog of one service, a `Retry-After` and an invalid request were reported after their leases had ended, so the group ignored them.

**Cause.** All services shared the connections of one client, and a report took only the oldest attempts.

**Fix.** Reports from 8 KiB on have a client of their own. A report also takes each later attempt that still fits.

Two options were rejected by reasoning. A semaphore for large reports lets one unavailable group block the others, and limits the rate to distant ones. Sorting by size starves large responses.

**Test.** `large_reports_do_not_use_the_connections_of_leases` and `report_takes_the_oldest_attempts_and_the_later_ones_that_fit`. On real processes, all 25 small calls succeeded.

**Cost.** One more connection per member once a report is large. A report in progress gets no renewal, and leases no longer wait, so in that run 31 of the 90 large calls reached the server again, with the same key, against 8 to 11.
