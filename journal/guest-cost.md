# The cost of guests, and the floor of execution

All figures are from a shared, loaded AMD EPYC virtual machine, without LTO.

## The floor

`experiments/minimal-executor` and the example `beryl` ran the case `peak` at the same time on one core, on each of three
cores. The counts are per operation, from Cachegrind with caches of 32 KiB and 1 MiB, as the difference between runs with
and without that case. They include the generator and the flushes, and SHA-256 in software. The middle row's counts are
from a slightly earlier build than its times.

| Executor | µs per operation | Instructions | L1 instruction misses | L1 data misses | L2 misses |
|---|---|---|---|---|---|
| Version 1 | 29.7, 30.6, 26.6 | 163,500 | 3,190 | 760 | 224 |
| Version 2 | 24.7, 24.5, 22.3 | 146,500 | 3,090 | 819 | 213 |
| Minimal | 18.1, 17.2, 16.7 | 117,800 | 1,480 | 338 | 98 |

The executor went from 1.6 to 1.8 times the floor to 1.3 to 1.4. The rest is twice the cache misses rather than instructions.
The floor is not tight: copies and row searches, which it does not prefetch, are over a quarter of its time.

## Reaching Cranelift

On a saturated core, no compilation in idle time finished within 21 s.

| Change | CPU time for Beryl's three hot modules | Done after |
|---|---|---|
| A seventh of the core, with a time slice of 100 µs | 1.9, 2.1 s | 14, 15 s |
| Also compile only the functions that have run | 0.7, 0.9 s | 5, 7 s |

The first change alone gained nothing in 21 s: 28,600 and 27,900 operations/s against 28,700 and 29,400. With both, the
cores differed more than the variants: 42,600 and 51,500 against 46,300 and 46,600 on Winch.

The guess was that a short time slice would make the share harmless, so any replica above half a core got it. But at 70% of
their cores, a group of 4 then had a p99 of 104 and 122 ms, against 35 and 43 ms in idle time. So only a replica above 93% gets it.

Functions that have not run keep their Winch code, on the same memories; `optimized.rs` describes it. Running the whole
transaction again under Winch would have needed an undo of its host calls.

## Cheaper guests

| Change, by itself | Gain |
|---|---|
| One call per written CBOR item | 1% of the minimal executor's time |
| Arguments, values and results in a buffer on the stack | No time; 4% of the fuel of an update, and 10 bytes of a continuation |
| Together: a precomputed load surcharge, no stack check in small leaf functions, no copy of a pending result, globals in the control memory | Within the noise of about 3%. Mixed code needs the last |
| No metering at all, as a bound | 13 to 23% of most of Beryl's transactions, measured on different cores |

Given that bound, fuel in a register was not built.

Checking the reply of a query raised a feed read from 44,300 to 56,000 fuel, or to 50,500 without building its sequences.
It now takes 53,300, and took 53,900 in version 1. Beryl's modules are half as large again as in version 1.
The check first compared encodings with the guest's bytewise `memcmp`, and a reply of 900 kB ran out of fuel.

## A second attempt to halve it

It missed: execution got a tenth faster. Both builds ran `peak` at the same time on one core, three times, and took 28.6, 34.7 and
18.8 µs per operation before, and 25.6, 30.8 and 17.0 after. The fuel per transaction fell from 24,800 to 21,100.

The next table is for the guests alone: the methods of `--bench beryl` in the proportions of `peak`, with that benchmark's host,
in µs per operation. The rows of a column ran at the same time on one core, and each includes those above it.

| Change | Cranelift | Winch |
|---|---|---|
| Before | 5.39, 4.90, 5.45 | 10.9, 10.5, 13.7 |
| The runtime: path metering, callers that pay for small functions, fewer barriers, cheaper short copies and entry | 5.14, 4.78, 5.29 | 9.9, 9.5, 12.5 |
| The SDK: the exact decoder first, an inlined encoder, a fast path in the allocator | 4.14, 3.63, 3.80 | 7.3, 7.3, 9.7 |

| Change, by itself | CPU time for three modules, ms, before | After |
|---|---|---|
| One stub per type instead of per function, and no rare functions in the first job | Optimizing: 355, 384, 333 | 229, 224, 200 |
| A search instead of the table in baseline code, which saves its trampolines | Loading: 329, 373, 390 | 260, 310, 310 |

The guess was that the hot functions take an optimizing job's time. A job with nothing but stubs took half as long.

What gained nothing, or was not built:

- Branches that prepay 128 units instead of 64 were 0 to 2% faster, and raised the fuel of deployed modules by up to 11%.
  Prepaying for all callees raised it by 25%, because branches then pay for their error paths.
- Cranelift's inliner changed no time and lengthened a job by two thirds. Without optimizations, a job was 12% shorter and its code 17% slower.
- The round-trip check is 3% of the guests' time. A schema cannot replace it, because it does not show a validating `try_from`.
  So only scalars, strings, `Bytes` and `PublicKey` skip it.

The remaining profile is flat, down to single instructions. Of the guests' time, decoding and encoding Beryl's `Entry` take 15%, copies 10%,
the runtime and its imports about a quarter, of which the scan of the dirty map is 4%, and the allocator 5%. Modules did not shrink: most of their
code is the general decoder, the checks and the schema, which rarely run.
