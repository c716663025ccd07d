# bellows-2, bellows-5, bellows-8: regressions of the worker's new HTTP client

**Found by** a model, as the tester "bellows".

**Symptom.** After one failed attempt, each new connection took 5 s if the host also had a dead address (bellows-2). Stray bytes after one response
failed the next call without a retry (bellows-5). A `^` in a path was not encoded (bellows-8).

**Cause.** Each new pool starts with the next address, and the connector tried the addresses one after the other. Every syntax error counted as one
that another attempt would get again, which is false on a reused connection, and for a backend that fails within a body. `PATH_ESCAPES` lacked the
character.

**Fix.** The connector starts the next address after 250 ms, as in RFC 8305. Only an exceeded limit, or a malformed head in HTTP/2, is final. Other
malformed responses are transport errors, as in version 4. A rule for new connections only was not possible, because the pool does not report a reuse.
One for the second occurrence would need state per call, and a busy endpoint can give one call stray bytes twice.

**Test.** `second_address_does_not_wait_for_the_timeout_of_the_first`, `syntax_error_in_a_response_is_retried`, and a row of
`server_gets_exactly_the_named_target_…`. The second has three rows that `invalid_response_is_final_and_counts_as_sent` had, with the opposite
expectation.

**Cost.** While the first address is dead, each new connection takes 250 ms longer. A call whose response is always malformed is repeated, with its
idempotency key, until its timeout.
