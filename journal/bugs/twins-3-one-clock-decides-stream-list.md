# twins-3: one wrong clock decides `ssc stream list`

**Found by** a model, as the tester "twins".

**Symptom.** A message that was 50 ms old was reported as stalled for an hour.

**Cause.** The lag came from the one member with the median height, which measures it with its own clock.

**Fix.** It is the median of all members.

**Test.** `one_member_does_not_decide_the_lag_of_a_stream`.

**Cost.** None.
