# connectors-8: The Rust client's own retries make a large update expire on a slow link

**Status.** Open. No fix has been tried. [retries_saturate_slow_link.mjs](../known-bugs/connectors/retries_saturate_slow_link.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (unavailability). Promise: G5 (docs/client.md: retries "do not worsen an overload").
- , with `slow_link.mjs`
- Steps: `ssc call` with an argument of 900 KB over 1 Mbit/s, to a healthy group of 7, with default timeouts.
- Expected: the reply after about 7.2 s. Got: exit 4, "expired and never ran", after 25 s. At 2 Mbit/s it succeeds in 8.5 s instead of 3.7 s.
- Control (a group of 1 member): 7.3 s.
- Cause: crates/ssc-client/src/session/retry.rs:31 assumes 500 ns per byte (16 Mbit/s), and `handle_attempt_timeout` sends a copy to each further member while the earlier copies are still in transmission.
