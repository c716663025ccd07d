# outside-6: With a shared `CARGO_TARGET_DIR`, `ssc deploy` deploys the module of another project

**Status.** Open. No fix has been tried. [shared_target_directory.py](../known-bugs/outside/shared_target_directory.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: wrong answer. Promise: S41, and docs/testing.md, Building.  After dfinity/sdk#1107.
- Steps: two projects or checkouts have crates of one name, and share a target directory. Deploy one, then the other.
- Expected: each service runs the code in its directory.
- Got: both exit with 0 and the same module. The second service answers 1 instead of 100. 3 of 3.
- Control: with separate target directories it answers 100.
- Cause: cargo gives both crates one fingerprint, and takes the older sources as fresh.
  crates/ssc-build/src/lib.rs:75 trusts its artifact and sets no `--target-dir`.
