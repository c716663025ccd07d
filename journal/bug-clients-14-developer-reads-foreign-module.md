# clients-14: A developer of one namespace can download the modules of all other namespaces

**Status.** Open. No fix has been tried. [developer_reads_foreign_module.mjs](../known-bugs/clients/developer_reads_foreign_module.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: security (code only, no storage). Promise: I12 (docs/operations.md: a developer key cannot "Touch other namespaces"). No page says whether modules are private, but `ReadModule` and `export` refuse this key.
- Steps: as the owner of `shop`: `ssc module list`; `Client::deploy_uploaded_module("shop/copy", digest)`; `ssc service export shop/copy`.
- Expected: a refusal. Got: a file with the complete Wasm of `dev/private`.
- Runs: 3 of 3. Control (export `dev/private` directly): refused.
- Cause: crates/ssc-execution/src/management/inspection.rs:147 lists all digests for any owner, and management/deployment.rs:56 accepts any stored digest.
