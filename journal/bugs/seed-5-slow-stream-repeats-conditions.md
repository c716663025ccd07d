# seed-5: a move does not hand off while the round trip of its streams exceeds 15 s

**Status.** Fixed. `move_hands_off_while_each_round_trip_takes_longer_than_the_clock_tolerance` has round trips of 80 s.

**Found by** the simulator: at `41a51356`, `ssc sim --seeds 1485` fails `Liveness` after 120 s. That commit was not run again with the fix.

**Cause.** `request_conditions` needed a receipt for a timer time that was at most `MAX_TIMER_ADVANCE_MS`, 15 s, old. That seed has blocks of 699 bytes, a stream
window of 1,684 bytes and many moves, so the receipts were 17 to 118 s old, and each made the source ask again.

**Wrong guess.** The new settlement of moves was suspected, but the waiting batches were past it.

**Fix.** Repeated conditions are valid for 15 s plus twice the age of the previous ones, up to an hour more. The destination agrees to advance its timer time by that much at
the handoff, so the time of a service still never decreases. It advances only as far as the source's time. So its timers fire early only if its clocks lose time during that round trip.

**Not examined.** Why the stream of that seed lags by up to 90 s.
