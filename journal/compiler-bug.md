# A miscompilation of Rust 1.95 and 1.96.0

**Problem.** The first modules with the declared codec decoded no list, while all native tests passed. The MIR pass `SimplifyComparisonIntegral`
removes the assignment of `let is_set = x != 0` if the code branches on it, although `is_set as usize` still reads it
([rust-lang/rust#158206](https://github.com/rust-lang/rust/issues/158206)). The test profile did not show it, so an optimized replica could
have had the same defect without a failing test.

| Option | Result |
|---|---|
| Disable the pass | It needs `-Zmir-enable-passes`, which a stable compiler refuses |
| Another compiler | The workspace needs 1.95, and no later release than 1.96.0 was available to test |
| Search the source | Inlining creates the pattern across functions and crates |
| Search the optimized MIR for a `bool` that is read and never assigned | Chosen: `scripts/find_miscompilations.py` |

The script reports the three-line reproduction, and none of the 226,173 functions of `ssc` and its dependencies in the profile `quick`.
That build takes 18 CPU minutes, so it is a step before a release and no part of CI. It does not cover the precompiled standard library, or a variable
that has a second assignment.

A second scan, of commit `64178099` in the profile `quick` without LTO, reported none of 265,982 functions.

A third, of commit `62cfee44` with Rust 1.95.0 and the flags of `scripts/build-release`, reported none of 231,596 functions.

**Correction.** The first option was dismissed wrongly: with `RUSTC_BOOTSTRAP=1`, a stable compiler accepts the flag. The scan never saw the services of
users, and [one was miscompiled](bugs/suspects-1-build-miscompiles-service.md). The builds of services and `scripts/build-release` now disable the pass. The scan remains
for a binary that plain `cargo` builds. Neither covers the precompiled standard library.
