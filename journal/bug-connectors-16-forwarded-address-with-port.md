# connectors-16: `X-Forwarded-For` entries with a port make all users share one rate limit

**Status.** Open. No fix has been tried. [forwarded_address_with_port.mjs](../known-bugs/connectors/forwarded_address_with_port.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor; an earlier lead). Promise: G17.
- Steps: `--trusted-proxy`, `--rate-limit 5`; 40 addresses as `IP:PORT` send one request each.
- Expected: 40 replies. Got: 35 times status 429. Control (no port): passes.
- Cause: crates/ssc-gateway/src/admission.rs:126 parses only `IpAddr`, and falls back to the proxy's address.
