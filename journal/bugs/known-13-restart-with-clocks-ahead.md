# known-13: A restart with clocks 48 h ahead fires the timers that are due by them, and leaves service time ahead and moves refused

**Status.** Right clocks at a start are a [stated assumption](../../docs/time.md#assumption), and the generated units wait for them. The part after the correction is fixed, and no system can prevent the rest.
[restart_with_clocks_ahead.py](../../known-bugs/restart_with_clocks_ahead.py) is expected to fail.

**Found by** a model, as the tester "known". A model's design review found the part that is fixed.

## Fixed: timers fired early after the correction

**Symptom.** After a restart with clocks 48 h ahead and their correction, a timer that was due in 72 h fired after 25.6 h.

**Cause.** Timer time never decreases, so it kept the jump, and all timers were compared with it.

**Fix.** The group records each jump of timer time with the last sequence number before it (`postponement.rs`). A timer or sleep is postponed by the jumps since it
was set, and by at most the lead of timer time over block time. Later timers are not postponed, because periodic ones would freeze. No timer is rewritten: each
range of sequence numbers has a cursor in the table of timers. Moves, exports and diagnostics use the postponed time.

**Tests.** `timers_fire_neither_early_nor_late_across_random_outages_wrong_restarts_and_corrections` (seeded),
`postponed_timers_do_not_block_later_ones_and_fire_on_time_after_many_gaps` and `postponed_timers_keep_their_real_due_time_in_a_move`.

**Cost.** One more record per block while a gap is unconfirmed or timer time leads. Beyond 32 jumps the two closest merge, so a correction can delay the timers
between them by the first. A timer that moves while the clocks are still wrong is not postponed, because its destination sees it as new.

## Open: what no system can prevent

| Symptom | Why it stays |
|---|---|
| A timer that is due by the wrong clocks fires before the correction | Until then, disks, clocks and messages are the same as after a real outage, after which it must fire without an operator; see [the proof](../time.md#why-c6-cannot-hold-across-a-restart-with-wrong-clocks) |
| `get_time_ms()` stays ahead, for 16 times the error | It has returned the wrong time, and never decreases. A faster return would stretch all sleeps |

## Open: the refused move

The service has seen a time that the destination reaches only days later, and its time must not decrease. The refusal loses nothing, and moves between groups that
restarted with the same error work. These alternatives were examined, and none was built:

- The destination adopts the lead. Its timers would now stay on time, but `get_time_ms()` of all its services would be wrong for weeks, and one faulty group could cause that.
- The move waits for the destination. That takes as long as the refusal lasts, and holds the copy meanwhile.
- Each service has its own lead. Services of one group pass times and start deadlines to each other, and would then disagree by days.
