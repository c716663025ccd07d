# connectors-20: The gateway sends nothing to a client that half-closes its connection

**Found by** a model, as the tester "connectors".

**Symptom.** A client that closed its sending direction after a complete request got no response.

**Cause.** hyper takes the end of the input for a departure, unless `half_close` is set. That setting alone would keep departed subscribers until the
next write.

**Fix.** It is set, and `DepartureDetector` ends the connection at the end of the input while the response is a stream.

**Test.** `half_closed_client_gets_its_response_unless_that_is_a_stream` in `ssc-cli`.

**Cost.** The request of a departed client holds its connection until its outcome or the timeout, within the bound of
[links-1](links-1-aborted-requests-hold-connections.md). A subscriber must not half-close. No attempt failed.
