# seed-5: a move does not hand off while the round trip of its streams exceeds 15 s

**Status.** Open. It delays moves and loses nothing.

**Found by** the simulator: at `41a51356`, `ssc sim --seeds 1485` fails `Liveness` after 120 s. Seeds 400000..402000 pass at `882dd6c2`.

**Cause.** `request_conditions` needs a receipt for a timer time that is at most `MAX_TIMER_ADVANCE_MS`, 15 s, old. That seed has blocks of 699 bytes, a stream
window of 1,684 bytes and many moves, so the receipts were 17 to 118 s old, and each made the source ask again. The rule is that of version 3.

**Wrong guess.** The new settlement of moves was suspected, but the waiting batches were past it.

**Evidence.** With a timeout of 900 s, used only for this diagnosis, the run recovers after 170 s without a violation.

**Not tried.** The destination could advance its timer time by the measured round trip, which would fire its timers early. Why the stream lags by up to 90 s was not examined.
