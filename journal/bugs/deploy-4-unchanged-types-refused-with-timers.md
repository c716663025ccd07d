# deploy-4: unchanged types are refused with 20,000 timers

**Found by** a model, as the tester "deploy".

**Symptom.** An upgrade of a method body needed `--force`.

**Cause.** Each argument added less fuel to the budget than its strict decoding costs.

**Fix.** The budget grows with the bytes of each argument, and an argument that round-trips needs no strict decoding.

**Test.** `unchanged_opaque_parameter_is_accepted_with_many_timers`.

**Cost.** The scan can take 10 billion fuel in one block, unless a request [spreads it](rollout-9-timer-scan-stalls-group.md).

**Limit.** Beyond that fuel, opaque parameters and those of a module with the SDK of version 2 are still refused. Nothing
proves them unchanged, a pass would restore known-3, and an unbounded scan would stop the group.
