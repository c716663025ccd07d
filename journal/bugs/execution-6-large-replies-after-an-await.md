# execution-6: large replies after an await fill full disks

**Found by** a model, as the tester "execution".

**Symptom.** 400 updates that slept and then replied 1 MB halted a full group.

**Cause.** After an await, the reply was left out of the disk check. So were its copies for an idempotency key, for retries and from a relay.

**Fix.** Each copy needs the reserve. The update commits and only its reply fails; a retry is answered as overloaded. See [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check).

**Test.** `large_replies_after_an_await_and_their_copies_leave_the_reserve` in `ssc-execution`.

**Cost.** A full group loses such replies, and says so with `has_committed`.
