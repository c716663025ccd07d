# web-1: a reload silently drops a pending payment

**Found by** a model, as the tester "web".

**Symptom.** After a reload during "Waiting for the certificate…", nothing was paid and nothing was shown.

**Cause.** The transfer was stored only after the check of its recipient, and after the transfers of other tabs.

**Fix.** Each transfer is stored under its own name before anything else is awaited, and the page shows "Saving…" until then. The check of the recipient is a stored step.
A transfer is also retried after `MovedError` and `ServicePaused`.

**Test.** "a reload finishes transfers that wait for the check of their recipient, also those of two tabs" in `beryl.test.ts`.

**Cost.** A second write to IndexedDB per transfer. While the recipient's group is down, a transfer stays pending instead of failing after 60 s.
