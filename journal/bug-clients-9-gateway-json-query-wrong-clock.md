# clients-9: The JSON queries of a gateway with a wrong clock never recover

**Status.** Open. No fix has been tried. [gateway_json_query_wrong_clock.mjs](../known-bugs/clients/gateway_json_query_wrong_clock.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: other promise. Promise: G9 ("reads always recover").
- Steps: run a gateway whose clock is 60 s behind, or 10 minutes ahead; send 20 `GET /v1/query/...`.
- Expected: replies. Got: 0 of 20; each has status 200 with `expired` or `unknown`.
- Runs: 3 of 3. Control (right clock): 20 of 20.
- Cause: crates/ssc-gateway/src/routes.rs:146 uses `prepare_request` and `relay`, which skip `check_clock`.
