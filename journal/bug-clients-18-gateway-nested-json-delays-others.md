# clients-18: One anonymous address within all gateway limits delays other users' JSON queries by 9 s

**Status.** Open. No fix has been tried. [gateway_nested_json_delays_others.mjs](../known-bugs/clients/gateway_nested_json_delays_others.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (denial of service). Promise: C31. Caveat: its source describes replicas, and docs/operations.md excludes floods; this load is about 3 requests/s.
- Steps: one address keeps 24 JSON queries of 2 MB, nested 127 deep, in progress. Another address sends a query of 20 KB.
- Expected: milliseconds. Got: 8.3 to 9.6 s. Queries below 16 KiB took at most 0.3 s.
- Runs: 3 of 3. Control (no heavy address): 9 to 27 ms. Flat bodies of the same size were not tried.
- Cause: all conversions above 16 KiB share one FIFO of 4 threads (crates/ssc-gateway/src/routes.rs:126, crates/ssc-cli/src/gateway.rs:21), and crates/ssc-client/src/json/to_cbor.rs:33 parses the text again at each level.
