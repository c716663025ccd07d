# web-2: chat messages are discarded while the room has no quorum

**Found by** a model, as the tester "web".

**Symptom.** Three messages never arrived, and only the last was reported.

**Cause.** A message was removed after any reply, also after `Refused`, and each error replaced the previous one.

**Fix.** `Refused` and `Rejected` prove that the room never ran the call. The message then gets a new idempotency key, which is stored before it is used. The errors of all other messages stay visible.

**Test.** "while the room has no quorum, the header says so, and messages stay pending" in `beryl.test.ts`.

**Cost.** During an outage, a user takes one idempotency key every 8 s.
