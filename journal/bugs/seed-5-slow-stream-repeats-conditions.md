# seed-5: a move does not hand off while the round trip of its streams exceeds 15 s

**Status.** Fixed. `move_hands_off_while_each_round_trip_takes_longer_than_the_clock_tolerance` has round trips of 80 s.

**Found by** the simulator: at `41a51356`, `ssc sim --seeds 1485` fails `Liveness` after 120 s.

**Cause.** `request_conditions` needed a receipt for a timer time that was at most `MAX_TIMER_ADVANCE_MS`, 15 s, old. That seed has blocks of 699 bytes, a stream
window of 1,684 bytes and many moves, so the receipts were 17 to 118 s old, and each made the source ask again.

**Wrong guess.** The new settlement of moves was suspected, but the waiting batches were past it.

**Fix.** Repeated conditions are valid for 15 s plus twice the age of the previous ones, up to an hour more. The destination agrees to advance its timer time by that much at
the handoff, so the time of a service still never decreases. It advances only as far as the source's time. So its timers fire early only if its clocks lose time during that round trip.

**Why its streams lag (recorded-36).** A model ran the seed again at `41a51356`, where it fails in the same way, and counted the messages of its trace from 30 s to 129 s.
The streams never stopped. Their destination, a group of 7 with pauses of 100 ms, certified 3.8 blocks of 699 bytes per second, or of one larger batch. Its members made 723 batches for those 370 blocks.

| Stream | Messages inducted | Slices sent | Subscriptions |
|---|---|---|---|
| 0 to 1 | 134 | 229 | 119 |
| 2 to 1 | 121 | 294 | 81 |

So the group was overloaded, and repeated pulls made that worse. A puller takes a stream of an overloaded group for stalled unless it advances by a quarter of `max_slice_bytes`, here 64 KiB,
which such blocks never reach. That caused 50 takeovers. The rule is unchanged, because one block of the default size holds many such slices. Seed 1485 now passes, but with other draws.
