# Building the old releases for the migration tests

The live migrations need three released binaries. They were built one after another in the test profile, and the features of their
dependencies differ, so a shared target directory saved little.

`scripts/build-old-releases` gives each release another version suffix, and makes one package depend on all. Cargo then builds each
dependency once, and the releases in parallel. The lock file is that of version 3.

| Profile, without debug information and debug assertions | CPU time | With 10 jobs |
|---|---|---|
| Optimization level 1, and 3 for signatures and hashes | 36.7 min | 4.3 min |
| Level 0, except for those, the Wasm compilers, `ssc-crypto` and `ssc-runtime` | 15.4 min | 2.4 min |

Each is one run on 32 cores with a load average between 25 and 60. We did not time the earlier script with three releases. With
the second profile, single live tests took up to 2.7 times as long as with optimized binaries, and all 29 together 123 s. `cranelift-codegen` is
the longest remaining unit, with 174 s. It stays optimized, because the old releases let requests expire while they compile a module.

The binaries are cached by commit in the user's cache directory, so a clean checkout does not build them again.

## Optimized again

The cheap profile was a mistake. The released commands give up on a replica that is silent for 2 or 5 s, which assumes an optimized one. Four runs of CI
failed in a migration test; [this](bugs/busy-status-command-finds-no-replica.md) is the last.

All four releases now have optimization level 2, without LTO, because rustc 1.95 can crash in thin LTO. That takes 62 minutes of CPU time, once per user. The cache
has another directory, so that no earlier binary is used. The 29 migration tests then passed 4 of 4 times, at load averages of up to 170 on 32 cores.
