# connectors-7: A signed query with a large reply never succeeds through a gateway whose link needs over 250 ms for that reply

**Found by** a model, as the tester "connectors".

**Symptom.** Through a gateway with a link of 16 Mbit/s, a signed query with a reply of 900 KB always got `Replayed`.

**Cause.** The gateway sent the same bytes to a second member, whose short `Replayed` overtook the reply and ended the operation.

**Fix.** `Replayed` is final only when no other attempt is open (refined by [relay-7](relay-7-signed-query-waits-for-paused-member.md)).

**Test.** `replayed_copy_does_not_end_a_relayed_read_whose_first_attempt_is_open` in `ssc-client/tests/recovery.rs`.

**Cost.** If the first member withholds the reply, the request ends when its connection closes, or with 504. No attempt failed.
