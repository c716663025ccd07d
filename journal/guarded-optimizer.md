# A guarded optimizer against faster baseline code

**Problem.** Optimized code [stopped groups in three ways](bugs/threads-1-optimized-code-stops-group.md), so replicas run only Winch. One pair of
runs put the cost at 6% of the CPU time at 10x and 15% of the goodput at saturation.

**Decision.** Replicas keep one compiler. The guarded optimizer works, but it saves 1 to 2% of the CPU time. For that, it needs 500 lines, a child
process, two threads and a second path through every import, and a miscompilation would again differ between the replicas of a group.

## What one compiler costs

`experiments/compilers/measure_mixes.py` ran `quick` builds alternately on an idle machine with 32 cores. `one_of_60` is at 10x, and the other two
saturate one group of 4 with a core per replica. The shares are those of compiled guest code in the samples of the pinned replicas, from the sixth
second on. They are the steadiest figure: goodput varies by a fifth between runs, and a group spends saved time on more blocks.

| | Tiers, `fe9d73c5` | Only Winch, `83215454` |
|---|---|---|
| `one_of_60`: cores per replica | 0.758, 0.762, 0.757 | 0.781, 0.776, 0.786 |
| Guest code, % | 7.7, 6.5, 6.0 | 8.9, 8.8, 9.1 |
| `beryl_peak`: goodput, thousands/s | 39.4, 40.7, 34.0 | 38.9, 35.2, 35.5 |
| Guest code, % | 7.3, 7.0, 7.4 | 10.5, 11.2, 10.1 |
| `peer_mix`: goodput, thousands/s | 23.5, 21.3, 22.2 | 25.7, 24.9, 24.3 |
| Guest code, % | 3.0, 3.1, 2.9 | 3.6, 3.8, 4.3 |

So it costs 3% at 10x, 3 to 4% at saturation and 1% on small updates. The earlier 15% was noise. The higher goodput of `peer_mix` without tiers is unexplained.

## The guarded optimizer

[`experiments/guarded-optimizer`](../experiments/guarded-optimizer/README.md) has the patch.

| Risk | Guard |
|---|---|
| The time, memory and stack of the compiler | A child process with 20 s, 256 MiB and 8 MiB. No block waits for it. Without it, as in the simulator, modules stay on Winch |
| Many replicas per host | A lock on the code cache admits one child. The others read its code, or its failure |
| The native stack | An overflow abandons the run |
| Running time | Epochs of 50 ms sample the code. Each costs the fuel of 10 ns per unit from a budget of 200 ms, which finished runs refill |
| Effects of the abandoned run | Baseline code takes the results of its imports from a log, and reaches the host only after the last one. So the host needs no undo |
| Code of an earlier binary | The key of a cached file covers the executable |

Every test of the runtime compared it with Winch, with runs abandoned after about 1, 2 and 4 imports, and a planted loss of the pending result failed
them. The scripts of threads-1 to -3 and their controls passed. The first version set its limits in the child's `main`, after the allocator had mapped
1 GiB, so the script of threads-3 measured 665 MiB. With limits before `exec` it measured 194 MiB. The next table is from before that change.

| | Winch, `12a24c55` | Guarded |
|---|---|---|
| `one_of_60`: cores per replica | 0.724, 0.726, 0.718 | 0.718, 0.720, 0.716 |
| Guest code, % | 8.8, 8.7, 8.6 | 7.1, 6.8, 7.0 |
| `beryl_peak`: goodput, thousands/s | 45.3, 37.0, 46.0 | 38.5, 39.5, 39.6 |
| Guest code, % | 10.8, 12.2, 10.3 | 9.7, 9.9, 9.3 |
| `peer_mix`: goodput, thousands/s | 22.6, 27.5, 29.1 | 24.2, 27.6, 27.7 |
| Guest code, % | 4.2, 3.8, 3.7 | 3.3, 3.2, 3.3 |

These builds inline between codegen units, and those of the first table do not. The shares omit the cost of the log. Whether every hot module was optimized
by the sixth second of the saturated runs was not checked; the first table bounds what more could come.

## Faster baseline code

Winch compiles each instruction by itself, and keeps locals in memory. Of the machine instructions of Beryl's mix, a quarter load and store locals, a
quarter access the guest's memory with five each, and about 7% each are charges, barriers and copies. The rewrite can choose only its own sequences:

| Sequence | Machine instructions before | After |
|---|---|---|
| A charge without loads; with one load | 4; 6 | 3; 5 |
| A check, which is now a load that traps | 5 and a taken branch, after a spill of the operands | 6 |
| A barrier, with the dirty map at offset 0 | 7 | 6 |
| `br_if` after `i32.eqz`; after `i32.eq` or `i32.ne` | 5; 5 | 2; 3 |
| A copy, on average, with its words in registers | 140 | 114 |

Together they save 6.4% of the guests' instructions under Callgrind and 6% of the code, and 2.7, 2.8 and 2.0% of `execute_block` in
`scripts/compare_executors.py --groups 4 --cases peak:200`. They were not timed one by one. The fuel of a transaction that returns is unchanged. An
out-of-bounds access after the fuel has run out now fails as out of fuel. `injected_sequences_stay_short` holds the sizes.
With another seed, 4,000 modules of each generator agreed with wasmi. The largest modules of equality branches compile within 0.6 s, and the slowest
shape of `--bench fuel_rate` takes 7.6 ns per unit, as before.

| Tried | Result |
|---|---|
| Checks that branch to one trap at the end of the function | 0.8% fewer instructions than the load, and the same time. It renumbers the labels, and spills a result |
| A reset that fills the stack and the heap instead of copying the image's zeros | 0.0 to 0.5%, within the noise. Kept, since it saves calls |
| Services built with `-inline-threshold=800` | 2.5% fewer instructions, 15% more code, and no time |
| With `opt-level = "s"` | 22% more instructions, and 4 to 6% more time of `execute_block` |
| Without tail merging | Nothing |

## What stands in the way

Guest code is a fifth of `execute_block`, so 4.5% of its instructions are 1% of that, and 0.4% of a replica. By their counts, stack checks only in recursions,
fuel checks in the caller, and one counter for fuel and loads would each save 2 to 3% of the instructions, and each adds to the analysis on which the bounds
rest. They were not built. A fan-out call takes 11,700 guest instructions at both ends together, of which no function has a tenth. Halving that needs a
single-pass compiler with addressing modes, fused branches and locals in registers, which Winch is not.
