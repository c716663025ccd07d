# A status answer behind a long reply closes its connection

**Found by** a model, by reading, and seen twice at 1 Mbit/s.

**Symptom.** The route check of a gateway timed out after 5 s behind a large reply. The client closed that connection, so the request of the reply was repeated.

**Cause.** Only the timeout of a backup command started again while the connection made progress.

**Fix.** That of each status request does, also during an upload, but only until the client's timeout.

**Test.** `status_waits_behind_a_long_reply_until_the_timeout_of_the_client`.

**Cost.** A faulty member that keeps sending delays the error of a status request until the client's timeout instead of 5 s.
