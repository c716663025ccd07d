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

Given that bound, fuel in a register and a shadow stack without barriers were not built.

Checking the reply of a query raised a feed read from 44,300 to 56,000 fuel, or to 50,500 without building its sequences.
It now takes 53,300, and took 53,900 in version 1. Beryl's modules are half as large again as in version 1.
The check first compared encodings with the guest's bytewise `memcmp`, and a reply of 900 kB ran out of fuel.
