# tokens-6: an export omits a key whose refusal is replaced while it runs

**Found by** a model, as the tester "tokens". The first fix of [relay-2](relay-2-refusal-uses-up-key.md) introduced it.

**Symptom.** A key held a refusal when an export started, and another device then paid with it. The exported file had neither outcome.

**Cause.** An export relies on completed keys never changing. The replacement had a sequence number after the snapshot.

**Fix, test and cost.** Those of [tokens-4](tokens-4-lost-device-replaces-success.md): no retry replaces a stored outcome. No attempt failed.
