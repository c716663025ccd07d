# Execution model

## Problem

A replica has about 5 µs of one core per Wasm transaction. Thousands of services share a few modules. No invocation may
see another's memory, an await must survive a restart, and fuel and failures must be equal on all replicas.

The starting point, from earlier prototypes, was one instance per module that injected write barriers reset. Persisting
whole memories and a fresh instance per message had been slower, and were not built again here.

All figures below are from `cargo bench -p ssc-runtime` on a shared AMD EPYC virtual machine, at a load average of 13 to
108 on 32 cores. The same binary varied by up to 1.7 times, and no hardware counters were available.

## Choices

**Barriers.** After a store, one byte store marks its 256-byte line in a second memory, without a branch. Stores through
the same local within a 64-byte window share a barrier. The reset scans the map and copies the initial image over the
marked lines. Imports mark what they write. The gain of sharing barriers was not measured by itself.

**Memory size.** wasmtime cannot shrink a memory. The plan was a fixed memory with the size in a global, but then a load
above the size either succeeds or needs a check, as does every other load. Instead the pages above the size are
`PROT_NONE`, which gives exact Wasm semantics at no cost per access. A transaction that grows pays about 6 µs for two
`mprotect` calls, so the SDK keeps its heap in the initial memory.

**Counters.** Fuel, stack and size were Wasm globals at first. `perf` showed 25% of `set_profile` in `Global::get` and
`Global::set`, which look up the type on every access. They are now words of the second memory. Medians in µs from two
alternating runs of each build:

| | Globals | Second memory |
|---|---|---|
| `set_profile`, Cranelift | 1.84, 1.31 | 1.39, 1.41 |
| `post` with 75 calls, Cranelift | 58.9, 52.5 | 28.3, 41.2 |
| `set_profile`, Winch | 2.82, 1.68 | 2.34, 2.30 |
| `post` with 75 calls, Winch | 97.3, 61.6 | 81.0, 78.1 |

The noise is as large as the gain. Only `post` under Cranelift shows it in both runs; the rest relies on the profile.

**Stack.** The injected counter must trap before the native stack ends, under both compilers. Locals and operands do not
bound a Cranelift frame, because it may keep any common subexpression alive across a call. Charging 16 bytes per
instruction against a thread's stack would have allowed a large function a depth of a few dozen. So guests run on their
own stack of 72 MiB of address space, and the counter's 512 KiB are 1/128 of their part. That is a wide margin and no
proof. If it failed, the replica would stop with an error and not produce a result.

**Continuations** are the 8-byte words that differ from the initial image, without the shadow stack: 199 B for
`send_chat`, 507 B for `transfer` and 871 B for a `post` with 75 calls. Comparing content keeps the format independent of
the barriers.

**NaNs** are made canonical by the rewrite and not by wasmtime's option, so that the set of affected instructions belongs
to the protocol.

## Result

Over three runs, `set_profile` (one read, two writes) takes 1.6 to 2.3 µs under Winch and 0.9 to 1.5 µs under Cranelift.
`send_chat` (suspend and resume) takes 3.1 to 3.3 µs and 2.1 to 3.3 µs.

## What went wrong

- One unit of fuel per load let a pointer chase through 16 MiB run at 82 ns per unit: 4.1 s for one transaction of 50
  million. A load now costs one more unit per MiB of memory. That gives 7.7 ns and 0.38 s, and added 3 to 5% to the fuel of
  Beryl's modules while they had a 1 MiB stack. With 384 KiB of memory they pay nothing.
  Ordinary code runs at 0.1 ns per unit, so fuel still bounds time only within a factor of about 80.
- Page faults in released memory ran at 4.3 ns per unit, and a trap took 10 µs without a charge. Doubling the cost of a
  grown page gave 1.9 ns, and a trap now costs 4,000.
- The first mismatch of the differential test was the oracle's: `wasm-smith`'s `canonicalize_nans` omits
  `f32.demote_f64`. The test now adds its own canonicalization for wasmi.
- `wasm-smith` does not aim at stores that share an address across branches, so a second generator covers the barrier
  analysis.
  Three seeds of 6,000 modules from each generator found no mismatch. Of three faults injected into the barriers, that
  generator found one in its default 256 cases, and the cases in `tests/runtime/reset.rs` found all three.
