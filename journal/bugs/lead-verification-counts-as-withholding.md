# A slow TypeScript subscriber reports an honest gateway

**Found by** a model, as the tester "sextant", by reading.

**Symptom.** A subscriber that needed 6 s to verify its buffered batches reported `EventsWithheldError`, and left the gateway.

**Cause.** `WaitLog` measured the reading of a frame together with its verification.

**Fix.** It measures only the reading. That costs nothing.

**Test.** "the time in which a subscriber verifies its batches is no delay of the gateway".
