# links-3: A read of a moved service is cut off after a quarter of its timeout

**Found by** a model, as the tester "links". The fix of [clients-7](clients-7-stale-route-to-stopped-group.md) caused it.

**Symptom.** On a slow link, a query that needed 7.3 s of its 9 s failed each time if its service had moved.

**Cause.** Both clients dropped the first request before they checked the learned route.

**Fix.** The request continues during the check. It is replaced only if the routes end at another group.

**Tests.** `slow_read_of_a_moved_service_is_signed_once` in `ssc-client/tests/recovery.rs`, and "a slow read" in
`clients/typescript/test/recovery.test.ts`.

**Cost.** A timer per read of a moved service. No attempt failed.
