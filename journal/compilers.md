# Compilers and tiering

## Problem

A block waits for the compilation of a module, at deployment and after each restart. Anyone who may deploy chooses the
module. Its compilation must be short, and its code fast.

## Measurements

These are from `cargo bench -p ssc-runtime` on a shared, loaded AMD EPYC virtual machine. Loading includes validation
and the rewrite.

| | Winch | Cranelift |
|---|---|---|
| Loading Beryl's four modules, 411 KB | 114 ms | 535 ms |
| `set_profile` | 1.7 µs | 0.9 µs |
| `send_chat` | 3.2 µs | 2.0 µs |
| `post` with 75 calls | 53 µs | 28 µs |

A process with the four modules under Winch has 9 MB of anonymous and 11 MB of file-backed resident memory. After
Cranelift has compiled them too, it has 13 MB and 11 MB.

## Choice

Winch compiles every module at once, and meets the budget of 5 µs by itself. Cranelift compiles a hot module in a
background job. The rewrite injects the counters, so the switch changes no result, and each replica makes it when it
likes.

Cranelift needs about 1.2 µs per unit of the cost estimate, and saves about 0.06 ns per unit of fuel. A module is hot at
16,000 fuel per unit, when Winch has lost about as much time as the compilation takes: 170,000 `set_profile` calls for
Beryl's profile module. The first threshold, 4,000 per unit, assumed a larger gap between the compilers. It returned once
compilation ran in idle time; see `execution-speed.md`.

## On real traffic

`experiments/compilers` saturates one replica with Beryl's mix for 12 s. The variants ran at the same time, three times.

| | Winch only | Cranelift only | Tiering |
|---|---|---|---|
| Operations/s, whole run | 32,600, 37,500, 33,400 | 41,600, 42,300, 43,700 | 40,300, 37,600, 37,800 |
| Operations/s, last 5 s | 31,400, 39,700, 34,200 | 39,200, 39,700, 39,100 | 42,000, 36,600, 39,900 |
| Deploying four modules and 668 services, s | 0.20, 0.19, 0.26 | 0.94, 1.16, 1.30 | 0.22, 0.27, 0.28 |
| Slowest module that is accepted | 1 s | Unbounded: over 30 s | 1 s |

The guess was that a saturated core would never finish a compilation in idle time. But the event loop leaves 3 to 4% even
then, and by the end tiering is as fast as Cranelift within the noise.

## Compile bombs

`--bench compile_time` builds the largest module of 20 expensive shapes that each compiler is given.

| Shape | First estimate | Now |
|---|---|---|
| Float operations, Winch | 2 s, 449 MB | 0.39 s, 60 MB |
| Indirect calls, Cranelift | 2 s | 0.13 s |
| 1,000 nested loops, Cranelift | 7 s | Stays on Winch |
| Blocks with 8 parameters and results, Cranelift | Killed after more than 30 s | 0.01 s |
| Slowest of all, Winch | 2 s | 1.0 s (calls) |
| Slowest of all, Cranelift | | 0.92 s (4,096 table functions) |

The first estimate counted instructions, and edges times locals. It missed that the rewrite expands each float
operation, that every block parameter becomes a variable, and that loop analysis is superlinear. Functions in the table
are slow under Winch too (0.93 s), since each gets a trampoline, hence the limit of 4,096 elements.

The estimate is a heuristic, and the first one failed on four shapes, so others may exist. A compilation cannot be
cancelled. Running Cranelift in a child process with a time and memory limit would close that gap. It was not built.

## Unreachable code

A valid module stopped every replica: after `unreachable`, the barrier analysis took an earlier `i64` local for the address
of a store, and the rewritten module did not validate. Thousands of `wasm-smith` modules had passed, because that generator
never uses the polymorphic stack of unreachable code. A generator that inserts such code found the defect in its default run.

Clearing the operands at `unreachable` would have fixed this input. The rewrite now omits all code after an unconditional
branch or trap, so that neither it nor a compiler sees a polymorphic stack, and an upload validates the rewritten module too.
Then 40,000 modules of each of the three generators loaded, agreed between Winch, Cranelift and wasmi, and reset exactly.

## One compiler

Other shapes did exist: [three](bugs/threads-1-optimized-code-stops-group.md) broke the estimates of Cranelift's stack, running time and memory, and
each stopped a group. A fourth estimate would have the same flaw, because the register allocator has no bound that a validator could compute. So
replicas now run only Winch. Cranelift remains as the reference of the differential tests.

`ssc bench workloads/beryl_peak.toml --no-balancer --duration-scale 0.33` ran on 32 shared cores, with `quick` builds without link-time optimization. `fe9d73c5` alternated with the commit that removes the tiers.

| | Tiers | Only Winch |
|---|---|---|
| 4 groups at 10x: CPU time of all replicas per operation, µs | 323, 323, 319 | 326, 331, 337 |
| The same: p50 / p99 of `transfer`, ms | 231 / 589, 187 / 695, 114 / 216 | 639 / 1,482, 204 / 597, 166 / 306 |
| 2 groups at 50x: updates/s | 16,675, 20,856, 31,468 | 19,587, 27,784, 26,901 |
| Seconds that the cores waited for their host | 254, 116, 0 | 235, 47, 2 |

Only the third pair had a quiet host. There, one compiler costs 6% of the CPU time at 10x and 15% of the goodput at saturation. [Later runs](guarded-optimizer.md) on an idle machine
gave 3 to 4%, of which a guarded optimizer recovers half.
