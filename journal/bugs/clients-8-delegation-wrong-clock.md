# clients-8: A device with a valid delegation never recovers from a wrong clock

**Found by** a model, as the tester "clients".

**Symptom.** With a wrong clock, a valid delegation was reported as expired or as too long, on every request.

**Cause.** The client and the replicas both refused the request before any time was certified.

**Fix.** If the delegation is expired or too long by its own time, the client first certifies the time with a lookup that has no delegation.

**Test.** `device_and_relayed_query_recover_from_a_wrong_clock` in `ssc-cli`, and "a device with a valid delegation" in
`clients/typescript/test/recovery.test.ts`.
The Rust test fails without that lookup.

**Cost.** An expired delegation is reported after one round trip. No attempt failed.
