# seen-2: Ten services with 10 MB of timers each make every repetition of a growth fail

**Status.** Open. No fix has been tried. [growth_exceeds_handoff_limit.py](../known-bugs/repro/growth_exceeds_handoff_limit.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** other. **Promise:** docs/growing.md; docs/moving.md, the limit of 64 MiB.
- **Steps:** Create the services in one range of slots, and grow from 1 to 2 groups.
- **Expected:** Exit 0. **Got:** "cannot move slots 32768 to 36863 ... exceed 67108864 bytes", also in the repetition.
- **Cause:** `ssc-execution/src/moving/handoff.rs:83` limits the whole range, and `cluster grow` does not split a range that fails.
