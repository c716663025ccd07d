# pages-1: the transfer of a closed tab runs after the user has paid again

**Found by** a model, as the tester "pages".

**Symptom.** The remaining tab showed neither a debit nor a pending transfer. The user paid again, and a later reload ran the first transfer too.

**Cause.** Stored transfers were resumed only when a page loaded. The fix of web-1 removed the refusal that had hidden this.

**Fix.** Each tab looks every second for stored transfers whose Web Lock no tab holds, and finishes them with its form disabled. It does the same for messages.

**Test.** "an open tab finishes the message and the transfer of a closed one" in `beryl.test.ts`.

**Cost.** Two reads of IndexedDB per tab and second.
