# sextant-2: A reserved lease takes the last connection of a browser

**Found by** a model, as the tester "sextant". The fix of relay-3 had caused it.

**Symptom.** The sixth subscription of a page got one backlog, and then nothing for 59 s.

**Cause.** Its reserved lease held the sixth connection, and the request for the next backlog waited for one.

**Fix.** If that request takes 1 s longer than two round trips, the subscription closes the lease, and reserves none for 10 s.

**Test.** "a reserved lease gives up the only connection to a backlog".

**Limit.** Without a second connection, a subscriber catches up only if the service emits less than a backlog per round trip.
