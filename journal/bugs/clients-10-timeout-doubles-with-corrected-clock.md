# clients-10: With a corrected clock, an operation takes twice its timeout

**Found by** a model, as the tester "clients".

**Symptom.** With a corrected clock and a paused group, an operation ended after twice its timeout.

**Cause.** The refresh of the correction had a timeout of its own, as had each hop and each search for a key.

**Fix.** All requests of an operation share one deadline, in Rust and in TypeScript. No hop starts in its last eighth, so that a service in transit
ends as `Moved` and not as unknown.

**Test.** `refresh_of_a_correction_has_no_timeout_of_its_own` in `ssc-client/tests/recovery.rs`, and "the refresh of a clock correction" in
`clients/typescript/test/recovery.test.ts`.

**Cost.** The time of a signer and of `onPrepared` counts against the timeout. No attempt failed.
