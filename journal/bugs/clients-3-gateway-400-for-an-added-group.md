# clients-3: a restarted gateway answers 400 for an added group during an outage

**Found by** a model, as the tester "clients".

**Symptom.** The status 400 ended TypeScript subscriptions, which continue after a 503.

The cause, the fix, the test and the cost are those of [clients-2](clients-2-invalid-for-an-executed-update.md): the gateway maps `Invalid` to 400 and `Unavailable` to 503.
