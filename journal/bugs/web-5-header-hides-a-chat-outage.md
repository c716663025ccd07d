# web-5: the header reports no problem while the chat is down

**Found by** a model, as the tester "web".

**Symptom.** With the room's group down, 252 of 340 samples showed no notice.

**Cause.** Each successful poll of the balance overwrote the error of the chat. An idle subscription cannot notice an outage before its lease ends.

**Fix.** The balance and the chat each have a poll and a notice. The chat polls the last sequence number of the room, and so also finds and replaces a connection that has died silently.

**Test.** "while the room has no quorum, the header says so, and messages stay pending" in `beryl.test.ts`.
Also "the chat continues after its connection is reset, and reports and replaces a silent one".

**Cost.** One more read per tab and second.
