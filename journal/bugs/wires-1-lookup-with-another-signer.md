# wires-1: a lookup with another key says `expired` for an update that ran

**Found by** a model, as the tester "wires".

**Symptom.** A restarted TypeScript client looked up a stored update with another key, and got the certified outcome `expired`, although the update
had run. The Rust `lookup` did the same.

**Cause.** The group computes the request ID from the sender of the lookup, so it certified the absence of another request.
[clients-5](clients-5-lookup-with-another-account.md) had fixed only the CLI.

**Fix.** TypeScript compares the stored ID with the one that its account gives. The Rust method gets only a reference, whose encoding is fixed. So the
nonce of an update starts with 4 bytes of its account, group and cluster, and `Expired` without that prefix becomes `Unknown`.

**Test.** `lookup_proves_an_absence_only_to_the_account_and_group_of_the_request` in `ssc-client/tests/recovery.rs`, and "a lookup by another account"
in `clients/typescript/test/recovery.test.ts`.

**Cost.** The nonce of a Rust update has 96 random bits. For a request with a nonce of the caller, only `submit` proves the expiry. No attempt failed.
