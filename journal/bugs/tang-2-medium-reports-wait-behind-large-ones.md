# tang-2: Reports from 8 KiB on wait behind the large reports of other services

**Found by** a model, as the tester "tang".

**Symptom.** At 20 Mbit/s, beside 90 responses of 500 KB for 45 services, 14 of 23 and 16 of 26 calls with responses of 9,000 bytes and a timeout of 10 s
ended as `Failed` (9 of 23 with one client for all reports). With 7,000 bytes, all succeed.

**Cause.** All reports from `MIN_PACED_REQUEST_BYTES` on shared one client, which sends them in order. A higher threshold would only move the limit, and put more bytes before the leases.

**Fix.** Each size class has a client: from 8, 32, 128 and 512 KiB on. A service has one report per endpoint in progress, so a report waits for at most one of each
other, of at most four times its size. TCP shares the link between the classes, so none starves.

The first guess was a flow for each service, because the client queues flows fairly. It gained nothing, probably because that queue only orders what is not yet in the
up to 2 MiB that each connection holds, and repeated attempts bypass it.

| Failed calls of the other service, on real processes at a load average of 100 to 180 | One client | A flow per service | Size classes |
|---|---|---|---|
| The symptom | 10 of 24 | 13 of 28 | 0 of 25, 0 of 28 |
| Its responses have 100,000 bytes | 9 of 28 | 16 of 28 | 0 of 26 |
| 8 Mbit/s, 45 large responses | 25 of 45 | 20 of 37 | 0 of 49 |
| 225 responses of five sizes from 9 to 500 KB, MTU 9,000 | 3 of 27, 0 of 25, 5 of 26 | 6 of 24 | 10 of 28, 0 of 26, 0 of 25 |
| The same with MTU 1,500 | 7 of 23, 6 of 23 | | 0 of 21, 0 of 21 |
| The same with a member down | 3 of 21 | | 0 of 23 |
| 90 of five sizes, 8 Mbit/s, MTU 1,500 | 35 of 36 | | 0 of 21 |

The run with 10 failures was not explained. Its link buffered only 11 packets for up to 20 connections, so TCP timeouts are the likely cause.
No large call failed in any run. On an unlimited link, 900 responses of five sizes took 5.9, 14.2 and 9.8 s with one client, and 5.9, 14.0 and 9.2 s with size classes, in
simultaneous pairs. Runs in turn varied from 5.5 to 19 s with the load of the host.

**Test.** `medium_reports_do_not_wait_behind_large_ones`.

**Cost.** Three more idle threads per worker, and a connection per member for each class in use. On a saturated uplink, the leases compete with those connections.
