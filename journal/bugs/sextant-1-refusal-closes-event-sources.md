# sextant-1: The refusal of a saturated gateway closes an `EventSource` permanently

**Found by** a model, as the tester "sextant". The fix of recorded-26 had caused it.

**Symptom.** After a restart of a gateway with 10,000 streams, a third of them got status 503, and all 100 `EventSource` objects of a browser stayed closed.

**Cause.** The fixed refusal bypassed the layers that turn a transient error into a stream, and that add the CORS headers.

**Fix.** An `EventSource` gets an empty stream with a retry delay, and a request whose head is incomplete gets no response. Both refusals allow every origin, because they hold no data.

**Test.** `refusal_lets_an_event_source_reconnect_with_its_cursor`.
