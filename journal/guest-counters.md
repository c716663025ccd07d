# Counters in globals, and a codec with fewer copies

**Problem.** Guest code was a fifth of the samples of the example `beryl`. Without Cranelift's mid-end, each access to the control memory
loads a zero and a base address first, so a fuel charge took 13 machine instructions.

The table has the CPU time of execution that each build saves, in percent, from three runs of `scripts/compare_executors.py --groups 1`.
Each row includes those above it. The second also includes the host side of tail calls, and the third their guest side.

| Change | `post` | `chat` | `read_feed` | `peak` |
|---|---|---|---|---|
| The counters and the stack pointer in Wasm globals, and one dispatcher. No fuel changes | 4.7, 5.3, 5.3 | 4.1, 2.6, 3.5 | 4.9, 4.2, 2.6 | 6.1, 6.9, 7.8 |
| An SSE2 scan of the dirty map, and continuations from bit masks | 2.6, 3.4, 2.5 | 3.1, 1.4, 2.8 | 6.4, 8.3, 3.5 | 3.9, 5.6, 4.2 |
| Encoding on the stack with leaf functions, `SharedBytes` and `Multicast` | 8.0, 6.9, 6.5 | 4.2, 4.3, 5.7 | 11.7, 12.7, 7.7 | 7.5, 10.1, 9.3 |

The scan went from 1.25% of the samples to 1.42%, so it was reverted. Continuations went from 0.50% to 0.35%, and all guest code from 19.6% to 15.5%.

## Not built

- **The mid-end with barriers.** By itself it lowered guest code to 16.7%, and the globals to 17.1%. It hoists, sinks and duplicates
  instructions, so a proof that fuel covers them would depend on Cranelift's internals.
- **One counter for fuel and loads.** It saves two instructions per charge, and needs a slow path at each check.
- **Storage reads with a lifetime.** A reply must own its data, so a query would still copy. `SharedBytes` counts references instead.
  A value of up to 1,280 bytes is read to the stack, and is still copied once.
