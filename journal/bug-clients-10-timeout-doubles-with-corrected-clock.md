# clients-10: With a corrected clock, an operation takes twice its timeout

**Status.** Open. No fix has been tried. [timeout_doubles_with_corrected_clock.mjs](../known-bugs/clients/timeout_doubles_with_corrected_clock.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor). Promise: G13; G6 has the same code.
- Steps: a TypeScript client whose clock is 60 s behind, with `timeoutMs` 8000; 10 s after its last update the group is paused.
- Expected: an error after 8 s. Got: after 16 s.
- Runs: 3 of 3. Control (right clock): 8 s.
- Cause: the refresh of the correction has a full timeout of its own: clients/typescript/src/client.ts:234, crates/ssc-client/src/client/signing.rs:133.
