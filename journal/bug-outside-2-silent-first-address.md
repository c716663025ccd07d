# outside-2: A host name whose first address is silent is never reached, by replicas or by clients

**Status.** Open. No fix has been tried. [silent_first_address.py](../known-bugs/outside/silent_first_address.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: hang. Promise: C5, C4 (A5 holds through the second address).
- Steps: the name has two addresses, as with A and AAAA records, and the replicas listen on both. SYN packets to the first
  are dropped. Restart the replicas. The script uses its own mount and network namespaces, and needs `nft`.
- Expected: the dial continues with the second address.
- Got: all 4 replicas stay in `starting` with 0 peers for the whole 60 s, and `ssc call` exits with 6. `ssc status` reaches
  all 4 through the second address. 3 of 3.
- Control: if the first address answers with a reset, the group serves.
- Cause: only a socket error tries the next address (crates/ssc-transport/src/endpoint.rs:301). The timeout of 5 s
  (endpoint/keep_alive.rs:36) precedes the kernel's, discards `fallback_addresses`, and each redial starts with the first again.
