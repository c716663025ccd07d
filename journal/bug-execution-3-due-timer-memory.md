# execution-3: With several threads, due timers are all read into memory at once: 1.9 GB with `--memory-bytes` 1 GiB

**Status.** Open. No fix has been tried. [due_timer_memory.py](../known-bugs/execution/due_timer_memory.py) is expected to fail.

**Found by** a model, as the tester "execution". This is its report; the cause comes from reading the code of that time.

- **Kind:** memory beyond its bound (an out-of-memory kill on small hosts is inferred, not shown). **Promises:** P6 ("memory is bounded at any offered load"), C18.
- **Steps:** 28 services each set 64 timers with an argument of 1 MB for the same time (an outage makes timers due together too). `--threads 4 --memory-bytes 1073741824`.
- **Expected:** the replica stays within its memory, as it does with one thread.
- **Got:** peak resident memory rises from 119 MiB to 1,899 MiB, the size of all due arguments, and the timers take 22 to 25 s instead of 1.3 s.
- **Runs:** 2 of 2. **Control** (`--threads 1`): 205 MiB; passes, 1 of 1.
- **Cause:** `prepare_turns` (`crates/ssc-execution/src/speculation/tasks.rs:114`) predicts up to 66 tasks for each of up to 1,024 services, and
  `predict_turn` reads the argument of each timer (`speculation/prediction.rs:56`) and each continuation (`:77`) without a byte budget: up to 66 GiB. A turn runs
  only one of them, so every wave reads the rest again. The default `--threads` is above 1 on any replica with several cores.
