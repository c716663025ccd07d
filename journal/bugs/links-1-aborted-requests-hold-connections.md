# links-1: Aborted requests use up the gateway connections of their address

**Found by** a model, as the tester "links". The fix of [connectors-20](connectors-20-half-closed-client.md) caused it.

**Symptom.** A client aborted 40 slow updates per second, and half of its other requests were reset.

**Cause.** With `half_close`, a closed connection counted until the outcome of its request or the timeout.

**Fix.** A request outlasts the end of its input only while its address has at most a quarter of `--max-client-connections`.

**Test.** `aborted_requests_hold_at_most_a_quarter_of_the_connections_of_their_address` in `ssc-cli`.

**Cost.** An address with more than 64 connections must not half-close them. No attempt failed.
