# devices-3: With a second tab open, a reload hides a pending message, which is still sent (regression)

**Status.** Open. No fix has been tried. [reload_hides_pending_message.mjs](../known-bugs/devices/reload_hides_pending_message.mjs) is expected to fail.

**Found by** a model, as the tester "devices". This is its report; the cause comes from reading the code of that time.

- **Kind:** duplicate by the user; each submission runs once. **Promises:** true outcomes for clients; G15 in its purpose, as in pages-1.
- **Steps:** Open two tabs. While the gateway is unreachable, send "hello" in one, and reload it after 3 s. Type it again if the tab does not show it. Reconnect.
- **Expected:** The tab lists "hello" as pending. **Got:** 10 s later no pending message and no chat error. The room ends with "hello" twice.
- **Runs:** 2 of 2. **Control** (one tab): passes. **Version 2** passes.
- **Cause:** `sendMessagesForever` (clients/typescript/beryl/main.ts) makes the idle tab wait for the lock `beryl-chat`, which it gets at the reload and holds for
  the whole outage. `sendMessages` (beryl.ts) reads and reports the pending messages only inside that lock. By reading, the error of a failed message also appears only in the idle tab.
