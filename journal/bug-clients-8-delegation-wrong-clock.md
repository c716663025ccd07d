# clients-8: A device with a valid delegation never recovers from a wrong clock

**Status.** Open. No fix has been tried. [delegation_wrong_clock.mjs](../known-bugs/clients/delegation_wrong_clock.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: other promise. Promise: G9 (docs/identity.md: queries and keyed updates recover from "any other error of the clock").
- Steps: query and keyed update by CLI, and query by TypeScript, with a new delegation of (a) 1 h and a clock 2 h ahead, (b) 90 days and a clock 2 minutes behind, (c) the default 7 days and a clock a year behind.
- Expected: replies. Got: 9 of 9 fail; (a) "the delegation expired", which is false; (b), (c) "invalid request ... more than 7776000000 ms after the request".
- Runs: 3 of 3. Control (account key, same clocks): 9 of 9 succeed.
- Cause: both checks precede any certified time: crates/ssc-client/src/client/signing.rs:140 and clients/typescript/src/client.ts:222 use the uncorrected clock, and crates/ssc-execution/src/delegation.rs:57 makes replicas decline without a certificate.
