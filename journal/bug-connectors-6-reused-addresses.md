# connectors-6: With the first cluster file, the CLI gives up within 15 ms if a group's old addresses serve another cluster

**Status.** Open. No fix has been tried. [reused_addresses.mjs](../known-bugs/connectors/reused_addresses.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (unavailability). Promise: G10. The cause differs from that of clients-17.
- Steps: `registry set-address` for all members of group 1; another cluster then runs on their old ports; group 0 keeps its addresses. Run `ssc query` with the first cluster file.
- Expected: the reply. Got: exit 6, "the remote side belongs to cluster ...", for 7 of 10 and 11 of 20 queries on loopback.
- Control (the old ports refuse connections): 20 of 20 succeed.
- Cause: crates/ssc-client/src/session/retry.rs:92 fails the operation once all members have `has_mismatch`, and does not wait for the registry probe of worker.rs:159.
