# moves-11: Expired idempotency keys keep counting after moves, so new keys fail with `StorageFull`

**Status.** Open. No fix has been tried. [expired_keys_counted_after_moves.py](../known-bugs/moves/expired_keys_counted_after_moves.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer (a false refusal). **Promises:** I10, O12.
- **Steps:** With a retention of 12 s and `max_idempotency_bytes` = 40,000, send 100 keyed updates. Move the service every 6 s for 36 s.
  Send 100 more.
- **Expected:** All run, because the first keys have long expired. **Got:** The 39th fails; "the service [counts] 17916" bytes.
- **Runs:** 2 of 2. **Control** (no moves): passes.
- **Cause:** `install_key_totals` (`idempotency/moving.rs:44-52`) counts the total for a whole new period. That is intended for one move,
  and undocumented. With one move per period the count never falls.
