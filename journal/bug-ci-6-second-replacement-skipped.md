# ci-6: the test of two replacements fails on an overloaded machine

**Status.** Open. No fix has been tried.

**Found by** a model, in one run of the suite at a load average of 100 on 32 cores.

**Symptom.** In `replacing_the_leaders_twice_loses_and_duplicates_nothing`, the first replacement had not ended within the 8 s of load, so
the benchmark skipped the second. It then passed 24 of 24 runs, six at a time. Why the first one took that long was not traced.
