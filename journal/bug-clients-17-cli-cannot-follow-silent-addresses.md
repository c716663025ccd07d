# clients-17: With the first cluster file, the CLI cannot reach a group whose old addresses are silent

**Status.** Open. No fix has been tried. [cli_cannot_follow_silent_addresses.mjs](../known-bugs/clients/cli_cannot_follow_silent_addresses.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (unavailability). Promise: G10.
- Steps: `registry set-address` for all members of group 1; their old ports accept connections and never answer; group 0 keeps its addresses, 200 ms away. Run `ssc query --timeout-s 40` with the first cluster file.
- Expected: the reply. Got: exit 6 after 5 s, "group 1 is unavailable".
- Runs: 3 of 3 (15 of 15 queries). It depends on latency: 6 of 15 fail at 50 ms, and 0 of 5 on loopback. Control (the old ports refuse connections): 5 of 5 succeed in 0.5 s.
- Cause: the client asks another group only after a dial has failed (crates/ssc-client/src/worker.rs:159), which takes about 5 s, and the CLI caps `connect_timeout` at 5 s (crates/ssc-cli/src/cluster.rs:105).
