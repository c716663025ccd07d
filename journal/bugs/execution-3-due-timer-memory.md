# execution-3: With several threads, due timers are all read into memory at once: 1.9 GB with `--memory-bytes` 1 GiB

**Found by** a model, as the tester "execution".

**Symptom.** With four threads, a replica took 1.9 GB for due timers with arguments of 1 MB, and fired them 17 times slower.

**Cause.** The prediction of each turn read up to 66 arguments or continuations, of which the turn ran one.

**Fix.** A prediction reads no more bytes than its turn has fuel, and those of 1,024 turns together stop at 16 MiB, queued calls included.

**Test.** `workers_read_few_more_timers_than_a_wave_runs` in `ssc-execution`.

**Cost.** The turns beyond that size run on one thread.
