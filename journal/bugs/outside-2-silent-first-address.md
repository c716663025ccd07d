# outside-2: A host name whose first address is silent is never reached, by replicas or by clients

**Found by** a model, as the tester "outside".

**Symptom.** Replicas and clients never reached a host name whose first address dropped their packets.

**Cause.** Only a socket error continued a dial at the next address. The timeout of the handshake came first, and each redial started with the first
address.

**Fix.** A dial without a TCP connection after 1 to 1.5 s continues at the next address. A skipped address is tried again last, with the full timeout,
so a slow one stays reachable.

**Test.** `dial_continues_after_an_address_that_drops_its_packets` in `ssc-transport`.

**Cost.** Each dial waits that long for each silent address. No attempt failed.
