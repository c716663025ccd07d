# suspects-21: sockets that stall after a ClientHello keep the operator from a replica

**Found by** a model, as the tester "suspects", from recorded-23.

**Symptom.** With 1,500 such sockets, `ssc status` never reached the replica.

**Cause.** A new connection replaced only silent sockets, so the backlog of the kernel advanced by 170 per second.

**Fix.** Once most handshakes have stalled during a backlog, a new connection replaces the oldest unfinished one, of the addresses that have the most. Replacing them
during any backlog was rejected: a burst of distant clients would then evict each other before their second flight.

**Test.** `backlog_of_sockets_that_stall_after_a_client_hello_delays_a_client_by_less_than_its_timeout`.

**Cost.** During such a flood, the replica computes handshakes as fast as its read budget allows, and a slow client of the flooding address fails.
