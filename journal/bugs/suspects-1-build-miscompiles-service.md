# suspects-1: `ssc build` miscompiles a service of safe Rust

**Found by** a model, as the tester "suspects". It confirms recorded-15.

- **Symptom:** a user with 2 trials was granted 5, with certified replies.
- **Cause:** the MIR pass `SimplifyComparisonIntegral` of Rust 1.95 and 1.96.0; see [the compiler bug](../compiler-bug.md).
- **Fix:** `ssc build`, `scripts/build-services` and `scripts/build-release` disable that pass for all crates, on every version of the compiler.
- **Test:** `comparison_that_is_both_a_condition_and_an_integer_is_not_miscompiled` in `crates/ssc-cli/tests/end_to_end/projects.rs`.
- **Cost:** the build sets `RUSTC_BOOTSTRAP=1`, so a crate could use unstable features unnoticed. Deployed modules must be rebuilt.
