# relay-10: A worker for more than 512 services of one namespace in a group misses calls

**Found by** a model, as the tester "relay".

**Symptom.** With 700 services, 12% of the calls with a timeout of 500 ms were rejected.

**Cause.** A group admitted 1,024 waits, and one namespace half of them. A refused wait is repeated after 1 s.

**Fix.** The limit is 8,192, and documented. One namespace then has 6 workers for each of Beryl's 670 services per group. One wait for many services
would remove the limit, but needs a new command.

**Test.** `requests_leases_and_reports_are_bounded`, which now admits 4,096 waits.

**Cost.** Each block examines each wait of its group, so the worst case of that scan is 8 times as long. It was not timed. Execution results change in
version 5.
