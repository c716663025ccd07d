# transit-2: the idempotency keys of a retained batch expire while no client can retry

**Found by** a model, as the tester "transit".

**Symptom.** A destination stopped during a handoff for longer than the retention, and was rolled back. The source took the service back, and a retry ran again.

**Cause.** Only the copies in the destination had staged expiries. The retained keys aged with the served time of the source.

**Fix.** From the block of the handoff on, the source stages the retained keys with the lifetimes that they had then, one page per block (`moving/key_expiry.rs`).
The confirmation stops that. A reinstallation resumes their retention, and renews the records of former states.

**Test.** `retention_of_keys_stops_until_the_source_has_reinstalled_their_service` in `ssc-execution`.

**Cost.** The source rewrites up to 2,048 keys per block until the confirmation.

**Limit.** A key that expires before its page is staged is gone. That takes one block per page, and longer on full disks.
