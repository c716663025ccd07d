# The development loop

A new project needs the SDK and a test cluster. Neither is on a registry, and the checkout from which `ssc` was installed
may be gone. All figures are from a shared 32-core AMD EPYC host at a load average of 20 to 80.

## How a project gets the crates

| Option | Why not |
|---|---|
| A path into the checkout, as the first tutorial had | A packaged binary has none, and `cargo install --git` leaves only a cache entry |
| A git dependency | The binary does not know its URL, and a local commit has none |
| A copy in a directory of the user, shared by projects | The manifest would hold an absolute path, which fails for a colleague and in CI |
| **A copy in the project, from sources inside the binary** | Chosen. It adds about 1.2 MB to the binary and to each repository |

The project also starts from the workspace's `Cargo.lock`, so its first build uses the tested versions.

## Where the test cluster runs

The first `cargo test` costs about 350 s of CPU, in 242 packages. By `cargo --timings`, wasmtime and its dependencies
take 45% and `ssc-crypto` 26%. `cranelift-codegen` alone takes 42 s on the critical path, and Winch depends on it.

- A thin test crate that drives an `ssc` child process would build in about the 25 s of CPU of the SDK. It was not built:
  tests would need the matching binary wherever they run, and every operation would need a protocol.
- Leaving out `ssc-crypto` was planned, until execution began to verify registry records and key generations.
- An interpreter would not be the engine that replicas run.

So the first build is slow, and `ssc deploy` does not wait for it, because it uses another profile directory.

The dependencies are not optimized, which made the second problem: Winch took 0.4 s for the template's module, once per
test and group. The cache of compiled modules affects no result, so executors now borrow one from a pool for each block.
On two cores, the template's four tests went from 2.4 s to 1.1 s without an edit, and from 7.2 s to 5.2 s after an edit
of the service. A further test with two deployments costs 70 ms instead of about 0.9 s.

Tests live in `src/tests.rs`, not in `tests/`: that is one compilation and one link instead of two, and editing them does
not rebuild the module.

## Injected outcomes

Forging stream messages cannot produce a refusal or reach a call within a group, so execution has three hooks behind the
cargo feature `injection`. For an error with `may_have_committed`, the callee really runs and only its response is
replaced. Otherwise a test could not show that a wrong refund creates money.

## What a trial as a new user found

An empty `src/lib.rs` compiles to a valid module, and `ssc deploy` replaced a running account with it. A built crate now
needs an entry point.
