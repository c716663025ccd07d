# reports-3, reports-4: the gateway cuts downloads that make progress

**Found by** a model, as the tester "reports".

**Symptom.** A reader of 125 KB/s or less lost its connection after about 4 MB (reports-3). Each download ended after 390 s (reports-4).

**Cause.** Linux reports a full send buffer as writable once a third of its megabytes has drained, which took longer than the write timeout. And the
age limit of a connection applied to its last response.

**Fix.** `TCP_NOTSENT_LOWAT` keeps at most 32 KiB of unsent bytes in a socket. The age limit ends only a response of unknown length, because each
other phase has a timeout for its progress. A third cut was found in the code: a chunk failed if its address had no memory left. It now waits for that
memory before its query.

**Test.** `socket_is_writable_again_after_the_client_has_read_little` and `response_with_progress_outlasts_the_age_limit_of_its_connection` failed
before.

**Cost.** A large body needs more system calls. A slow reader can keep a connection for as long as it reads, within the limits of its address.
