# A worker sends calls again while their responses wait for a report

**Found by** a model, as the tester "relay", by reading.

**Symptom.** With responses of 500 KB and a round trip of 100 ms to the group, the server got many calls twice.

**Cause.** A worker holds up to 256 responses, and reports 1 MiB at a time. That took longer than the lease of 13 s.

**Fix.** The worker renews the leases of waiting responses with a `Retry` whose delay is one lease. Groups of version 4 understand that too.

| Requests to the server for 400 calls, and the time until all have ended | One worker | Two workers |
|---|---|---|
| Before, two runs | 648 in 36 s, 652 in 34 s | 570 in 24 s, 567 in 24 s |
| A worker skips the calls whose responses it holds; rejected | 400 in 38 s | 482 in 25 s |
| Renewals | 400 in 35 s | 400 in 26 s |

With 600 calls and two workers, the requests fell from 938 to 600. Without the delay, 400 such calls took 5.5 s and 3,000 small ones 6.2 to 6.3 s, before and after. Concurrent reports were not tried:
they would raise the rate on a fast link, and only lengthen the queue of a slow one.

**Test.** `responses_that_wait_for_a_report_keep_their_leases`.

**Cost.** Under such a backlog, one small report per half lease. A single report that takes longer than that still lets leases end.
