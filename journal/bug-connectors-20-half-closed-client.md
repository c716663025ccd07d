# connectors-20: The gateway sends nothing to a client that half-closes its connection

**Status.** Open. No fix has been tried. [half_closed_client.mjs](../known-bugs/connectors/half_closed_client.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor; a script for seen-8). Promise: G16.
- Steps: send a complete query, and shut down the sending direction.
- Expected: status 200. Got: 0 bytes. Control (no shutdown): passes.
- Cause: crates/ssc-gateway/src/server.rs (`serve_http`) does not set `half_close`. That setting would delay the detection of departed subscribers.
