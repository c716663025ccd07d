# connectors-21: A resumed `ssc dev` moves its gateway to another port

**Status.** Open. No fix has been tried. [dev_changes_gateway_port.mjs](../known-bugs/connectors/dev_changes_gateway_port.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor). Promise: G25 ("resumes with all state and the same ports"). Caveat: `--help` gives "any free port" as the default.
- Steps: `ssc dev --gateway-port P`; stop it; `ssc dev`.
- Expected: port P. Got: a random port. Control (the option is repeated): passes.
- Cause: crates/ssc-cli/src/dev.rs (`serve_cluster`) uses `gateway_port.unwrap_or(0)`, and does not read `gateway.url`.
