# relay-13: If a server resets 1% of its streams, a worker opens one TLS connection per call

**Found by** a model, as the tester "relay".

**Symptom.** 6,000 calls took about 6,000 handshakes and 24 to 33 s.

**Cause.** Each transport error replaced the whole pool of connections, and each concurrent request of a new pool dials.

**Fix.** A pool outlives a reset or a closed connection for 1 s after its first use and after each response, in HTTP/1.1 too. A timeout or a failed
dial still replaces it at once.

**Test.** `server_that_fails_some_requests_keeps_its_other_connections`. The script needs 256 connections and 3.2 s.

**Cost.** A worker leaves an address that resets all requests up to 1 s later.
