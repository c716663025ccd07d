# connectors-7: A signed query with a large reply never succeeds through a gateway whose link needs over 250 ms for that reply

**Status.** Open. No fix has been tried. [signed_query_always_replayed.mjs](../known-bugs/connectors/signed_query_always_replayed.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (a healthy group never answers, and the retries fill the link). Promises: P4, G13 (docs/gateway.md: "Send it with a new nonce", which never helps).
- , with `slow_link.mjs` (a proxy in user space)
- Steps: a gateway reaches 4 replicas over 16 Mbit/s. After 5 small queries, a TypeScript client with a signer queries a reply of 900 KB. No fault.
- Expected: the reply after 0.5 s. Got: 27 of 27 attempts get `Replayed`; `UnknownOutcomeError` after 59 s.
- Control (the same query, anonymous): 0.7 s.
- Cause: after 250 ms the gateway sends the same bytes to a second member, whose small `Replayed` overtakes the reply. crates/ssc-client/src/session/receive.rs:211 (`is_transient`) takes it as final without a signer, although the first attempt is still open. Its short latency also keeps the attempt timeout at 250 ms. By the code, signed subscriptions with a backlog are affected too.
