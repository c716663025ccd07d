# outside-12: A TLS private key and a metrics token with mode 0644 are accepted

**Status.** Open. No fix has been tried. [readable_tls_key.py](../known-bugs/outside/readable_tls_key.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: security (minor). Promise: I20.
- Steps: `ssc gateway --tls-key FILE` and `ssc node run --metrics-token-file FILE`, with mode 0644.
- Expected: a refusal. Got: both run without a warning. 3 of 3.
- Control: a user's key with that mode is refused.
- Cause: crates/ssc-gateway/src/server.rs:150 and crates/ssc-node/src/monitoring/token.rs:27 check no mode.
