# tang-2: Reports from 8 KiB on wait behind the large reports of other services

**Found by** a model, as the tester "tang". It is open, and no fix was tried.

**Symptom.** At 20 Mbit/s, beside 90 responses of 500 KB for 45 services, 14 of 23 and 16 of 26 calls with responses of 9,000 bytes and a timeout of 10 s
ended as `Failed` (9 of 23 with one client for all reports). With 7,000 bytes, all succeed.

**Cause.** All reports from `MIN_PACED_REQUEST_BYTES` on share one client, which sends them in order. A higher threshold would only move the limit, and put more bytes before the leases.

**Test.** `medium_reports_do_not_wait_behind_large_ones` is the expected failure.
