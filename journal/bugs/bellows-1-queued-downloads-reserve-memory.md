# bellows-1: queued downloads reserve all memory for bodies

**Found by** a model, as the tester "bellows".

**Symptom.** During 700 downloads of one file, half of the POSTs of 900 KB from other addresses got 503.

**Cause.** Since the fix of reports-3, a chunk reserved 512 KiB before it waited for the permits of its service and its group.

**Fix.** It reserves while it holds both permits, so at most 6 chunks per group are reserved and not yet received. If its address has no memory, it
returns both permits before it waits. Otherwise one address could block a service.

**Test.** `queued_chunks_reserve_no_memory` and `chunks_without_memory_hold_no_permit_of_their_service`.

**Cost.** A chunk without memory queues again.
