# burin-3: a replacing import rewrites all overdue timers in one block, and exceeds the memory

**Found by** a model, as the tester "burin". It came with the fix of suspects-24.

**Symptom.** `import --replace --force` of 600 overdue daily timers with arguments of 1 MB took a replica beyond 1 GiB. After a kill it replayed that block, so the group stayed halted.

**Cause.** `skip_repeated_runs` bounded the number of the timers that it keeps and rewrites, but not their size.

**Fix.** It stops once the timers and their namesakes have 32 MiB, and gives the existing refusal, which asks for `--paused` and changes nothing.

**Test.** `replacing_import_needs_a_pause_if_its_overdue_timers_are_too_large_for_one_block`.

**Cost.** An import with more than 16 MiB of overdue recurring timers needs `--paused`.
