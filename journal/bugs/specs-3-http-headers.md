# specs-3, specs-9, reports-9, specs-11, specs-12, specs-13, specs-15, courier-10: headers at the gateway

**Found by** models, as the testers "specs", "reports" and "courier".

**Symptom.** See the table.

**Cause.** Each is an assumption about a library or a proxy that its documents do not support.

**Fix.** See the table.

**Test.** `service_sets_no_header_that_reaches_beyond_its_origin` has the rows for specs-9, specs-11 and specs-13, and failed before. The end-to-end
tests of the gateway have those for specs-12, specs-15 and courier-10. Only the tester's script runs nginx.

**Cost.** An event stream whose request has a `Transfer-Encoding` is the last response of its connection.

| ID | Symptom | Fix |
|---|---|---|
| specs-3 | 6 KB of headers exceeded nginx's default buffer, so it disabled each gateway for 10 s | The documented configuration has buffers of 32 KiB |
| specs-9, reports-9 | A letter beyond ASCII gave 502, because `HeaderValue::try_from` refuses it | `from_bytes` |
| specs-11 | A service could send `x-envoy-` instructions | The prefix is refused |
| specs-12 | After an event stream, the gateway reused a connection for which hyper had announced `close` | It closes after each stream whose request has a `Transfer-Encoding` |
| specs-13 | `WWW-Authenticate: Bearer` gave 502 in the sandbox, as did five headers for content and policies | They pass. A value with a further challenge still needs an origin |
| specs-15 | axum added `Content-Length: 0` to a 304 or a 204, and hyper kept it after a HEAD | The server removes it |
| courier-10 | hyper decodes only `chunked`, so a service got a compressed body without its header | Status 501 |
