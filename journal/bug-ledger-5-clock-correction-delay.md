# ledger-5: After two clocks that were 30 s off are corrected, the group sometimes stays unavailable for up to 28 s

**Status.** Open. No fix has been tried. [clock_correction_delay.py](../known-bugs/ledger/clock_correction_delay.py) is expected to fail.

**Found by** a model, as the tester "ledger". This is its report; the cause comes from reading the code of that time.

- **Kind:** a slow recovery; low, and **intermittent, so one pass proves nothing**. **Promises:** C25 ("unavailable until they do" agree; it names no delay).
- **Steps:** step the clocks of 2 of 4 members by 30 s (the `LD_PRELOAD` shim of bugs/history), keep sending updates, and correct the clocks after 75 to 170 s.
- **Expected:** updates resume within a few seconds. **Got:** 16 to 28 s without an update, with four correct clocks.
- **Runs:** 6 of 19 with various times of correction; 1 of 4 with the final script. **Control:** with a step of 50 s, 0.4 to 1.1 s in 5 of 5 runs.
- **Cause (from reading, not confirmed):** the view timeout backs off up to 60 s, and ssc-consensus/src/consensus/ordering.rs:211 shortens it only for a
  difference of 40 s or more.
