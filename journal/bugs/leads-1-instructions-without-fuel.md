# leads-1: a valid module stops its group for hours

**Found by** a model, as the tester "leads".

**Symptom.** A loop over 80,000 empty blocks with an operand took 0.25 ms per unit of fuel, also after a restart.

**Cause.** `block` and `end` were free, but Winch stores the operands at a `block` and loads them at an `end`.

A review of all operators and imports found two more causes. One is in [scans](leads-4-scans-read-hidden-values.md). The
other is that Cranelift hoists invariant code out of a loop even from a branch that is never taken, where no fuel pays for
it. 1,000 multiplications took 116 ns per unit.

**Fix.** An empty block costs 4 units. No other sequence of free instructions adds machine code. Cranelift runs without its
mid-end, so it moves no code between blocks.

**Failed attempt.** With only `enable_licm = false`, Cranelift instead moves code from before a loop into it: 328 ns per unit.
Charging every block with a result was rejected, because deployed modules would need more fuel.

**Tests.** `free_instructions_add_no_machine_code` and `cranelift_moves_no_code_between_blocks`, which pins the setting.
`--bench fuel_rate` has the new shapes. Its slowest case is again the chain of cache misses, at 8 ns per unit. The moves that register
allocation adds have no price; a case with 800 live locals did not make them slow.

**Cost.** Together with [exact metering](backup-2-unchanged-modules-need-more-fuel.md), and measured in the same way, optimized
guest code takes 17% longer.
