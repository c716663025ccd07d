# peers-3: the gateway reads a body one byte at a time

**Found by** a model, as the tester "peers".

**Symptom.** Beside over 64 connections of its address, an upload of 1 MB took 3.6 s instead of 0.02 s.

**Cause.** Each flush looked for the end of the input by reading one byte, and the next read returned only that byte.

**Fix.** That read continues in the socket.

**Test.** `read_after_a_flush_returns_all_received_bytes` failed before.

**Cost.** Such an upload needs two system calls per read.
