# moves-10: The move of a service that writes fast neither finishes nor fails

**Status.** Open. No fix has been tried. [move_starved_by_writes.py](../known-bugs/moves/move_starved_by_writes.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang. **Promises:** O13, O15.
- **Steps:** A service of 17 MB overwrites one row of 1 MB from a timer (40 to 56 MB/s). Move it. No fault.
- **Expected:** It finishes in a few seconds, or fails because the destination is behind.
- **Got:** No end within 45 s, while the destination keeps up. It finishes 1 to 2 s after the writes stop. At 19 MB/s a move of 4 MB
  took 6.7 s. By the code, the threshold is 512 KiB per round trip between the groups, so it is lower on a real network, and
  `ssc cluster grow` and `rebalance` wait without a limit for such a move (`crates/ssc-cli/src/growth/slot_moves.rs:60`).
- **Runs:** 3 of 3 (one with 600 kB rows and 20 s). **Control** (rows of 1 kB): 1.2 s.
- **Cause:** Mirrored writes count against the window of the pages and are not subject to it (`moving/copy.rs:92-95`). Between
  512 KiB and 64 MiB of unconfirmed bytes, no page is sent and nothing fails.
