# outside-13: An oversized body often gets a connection reset instead of status 413

**Status.** Open. No fix has been tried. [oversized_body_resets_connection.py](../known-bugs/outside/oversized_body_resets_connection.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor). Promise: G16, G17.
- Steps: post 20 bodies of 3 MB with Python's `http.client`.
- Expected: 413 each time.
- Got: `BrokenPipeError` for 2, 11 and 12 of 20 in 3 runs. Node's `fetch` got `EPIPE` for 10 of 20 at 2.2 MB, and 19 of 20 at 8 MB.
- Control: 20 invalid bodies of 2 MB all get 400.
- Cause: crates/ssc-gateway/src/body.rs:26 answers before reading, and server.rs:127 closes the socket with unread bytes.
