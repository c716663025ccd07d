# web-6: an open page drops new messages after its room is replaced

**Found by** a model, while it fixed [web-5](web-5-header-hides-a-chat-outage.md).

**Symptom.** After `ssc service import --replace` with an earlier export, the page kept the lost messages, and omitted new ones without a notice.

**Cause.** The page subscribed again after the gap, but kept its last sequence number, and the room used the numbers below it again.

**Fix.** If the ID of the service changes, all tabs clear their messages and read them again.

**Test.** "all tabs follow a room that is replaced with an earlier export" in `beryl.test.ts`.

**Cost.** None. It left [pages-2](pages-2-second-tab-misses-a-replaced-room.md).
