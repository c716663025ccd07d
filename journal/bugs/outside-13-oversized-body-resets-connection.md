# outside-13: an oversized body gets a connection reset instead of status 413

**Found by** a model, as the tester "outside".

**Symptom.** Clients that send the whole body before they read got `EPIPE`.

**Cause.** The gateway closed the socket with unread bytes.

**Fix.** After its last response, a connection discards input until the client closes it, for at most the timeout. That covers every status that precedes the body.

**Test.** `client_that_sends_all_of_an_oversized_body_gets_the_status`.

**Cost.** A client that does not close keeps its connection counted for that long.
