# connectors-8: The Rust client's own retries make a large update expire on a slow link

**Found by** a model, as the tester "connectors".

**Symptom.** An update of 900 KB over 1 Mbit/s expired, although it needs 7.2 s.

**Cause.** The attempt timeout assumed 16 Mbit/s, so copies for further members shared the link with the first.

**Fix.** It assumes 1 Mbit/s, up to the lifetime of the request divided by f + 1, so that it still reaches an honest member after f silent ones.
Buffers and proxies hide the real progress of an upload.

**Test.** `large_request_is_not_copied_while_a_slow_link_could_transmit_it` in `ssc-client/tests/recovery.rs`.

**Cost.** A connected member that withholds a request delays it by 8 s per MB instead of 0.5 s. No attempt failed.
