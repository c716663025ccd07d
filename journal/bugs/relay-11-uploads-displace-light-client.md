# relay-11: Bursts of large requests give the other users of a gateway status 503

**Found by** a model, as the tester "relay".

**Symptom.** Beside bursts of 45 MB from one address, up to 70 of 2,000 small queries of another one failed.

**Cause.** With `fail_fast`, an operation failed if each connection had 1 MiB of unsent bytes, whichever flow had sent those.

**Fix.** If requests have flows, a full connection fails none. They wait in a queue that is fair by bytes, within the limits of the gateway per
address. A higher priority for small requests was rejected: it protects no upload, and many small requests would displace others as before.

**Test.** `burst_of_large_requests_fails_no_request_of_any_flow`. In the script, all 2,000 queries succeed.

**Cost.** A request still waits behind the bytes that a connection has accepted, at most 1 MiB and one request. A client without flows sheds load as
before.
