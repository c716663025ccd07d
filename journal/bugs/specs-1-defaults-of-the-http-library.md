# The defaults of the HTTP library broke five promises of the worker

This covers specs-1, reports-5, reports-6, specs-2 and waits-4, specs-4 and specs-5.

**Found by** the model testers "specs", "reports" and "waits", with mock servers on the loopback interface.

| ID | Symptom | Cause |
|---|---|---|
| specs-1 | An executed POST was `Rejected` as "not sent" | The worker took a builder error of reqwest as proof. Its redirect layer returns one for a `Location` that it cannot parse, before it asks the policy |
| reports-5 | `DELETE /files/%2E` arrived as `DELETE /files/` | `Url::set_path` normalizes dots and backslashes, and encodes `'` in a query |
| reports-6 | No path reached the configured URL | The path had to start with a slash |
| specs-2, waits-4 | All attempts used one dead HTTP/2 connection | A timeout resets only its stream |
| specs-4 | The second address of a host was never tried | Without a connect timeout, the first takes the whole attempt |
| specs-5 | A response with 101 headers was discarded, and the POST repeated | hyper's default limits, and every error counted as a transport error |

**Fix.** The worker uses hyper's client directly, which has no redirect layer and sends a target as it gets it. Three rules replace the cases:

- Only `build_request`, which has no access to the network, can report an invalid request.
- An attempt without a response replaces the whole connection pool, and each new pool starts with another address.
- An error about the content of a response is final. [A later fix](bellows-2-worker-prefers-dead-address.md) narrowed this rule.

| Option | Result |
|---|---|
| Keep reqwest, and map its builder errors to a retry | The 303 would never be returned, and the POST repeated until the timeout |
| HTTP/2 pings | They miss a proxy that answers pings for a hung backend, idle HTTP/1 connections to a hung server, and an address that accepts connections and then hangs |
| Only HTTP/1.1 | Some providers accept only HTTP/2 |
| A connect timeout equal to `timeout_ms` | It is divided among the addresses, so 8 addresses and 500 ms would reach no distant server. It is 10 s instead |

These were compared by reasoning. The other defaults of reqwest 0.13.6 were read, and kept where they had an effect: `Accept: */*`, `TCP_NODELAY`, the TCP keepalive and
user timeout, and 90 s for idle connections. hyper repeats only a request of which it has written nothing. A certificate error is retried, because nothing was sent and the operator can fix it.

**Tests.** In `crates/ssc-worker/tests/endpoint.rs`: `response_is_returned_with_any_head_within_the_limits`, `invalid_response_is_final_and_counts_as_sent`,
`server_gets_exactly_the_named_target_…`, `invalid_request_is_not_sent_and_names_its_cause` and `attempt_after_a_timeout_uses_no_earlier_connection`. Each fails without the fix. A property test compares the
decoded segments of each URL with those that the service named. Only the testers' scripts use HTTP/2 and two addresses.

**Cost.** One failed attempt makes later ones reconnect. A path with a segment `.` is now `Rejected`, and a backslash is sent as `%5C`.
