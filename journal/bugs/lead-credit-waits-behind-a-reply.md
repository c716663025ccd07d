# An upload loses its connection while its credit waits behind a long reply

**Found by** a model, as the tester "auger", by reading.

**Symptom.** A gateway received a reply of 950 KB at 1 Mbit/s, and began an upload. The replica closed the connection after 5 s, which ends all leases on it. The requests were repeated.

**Cause.** A client cannot send a keep-alive within a message. The replica excused its silence only until it had queued the grant, which then waited behind the reply.

**Fix.** A sender that has no credit sends one more byte of its message instead of a keep-alive. The replica cannot tell when a grant has passed the buffers, so no excuse on its side would be exact.

**Test.** `upload_whose_credit_waits_behind_a_long_reply_keeps_its_connection`. The real processes kept their connection too.

**Cost.** One byte beyond the credit per 2 s.
