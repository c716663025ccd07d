# relay-3: A subscriber of a busy service never gets a lease again

**Found by** a model, as the tester "relay".

**Symptom.** At 20,000 events/s and a round trip of 60 ms, a subscriber lost 40% of the events from its first renewal on, as reported gaps.

**Cause.** A grant has a lease only if its backlog reaches the newest event, and the service emitted more than one backlog per round trip.

**Fix.** After a grant without a lease, both clients reserve a lease at the newest event. The missing range is then fixed, and they read it while the live batches wait.

| Option | Assessment, by reasoning |
|---|---|
| Larger backlogs | It moves the rate by a factor of four at most, and multiplies the memory of a gateway |
| Renew before the lease ends | It does not help after a failure |
| Several grants at once | Their ranges depend on the sizes of the events, each can bring a lease, and a browser has six connections |
| Reserve a lease | Chosen. It needs no change of the protocol |

**Tests.** `subscriber_gets_a_lease_although_the_service_emits_more_than_a_backlog_per_grant`, and the test of that name in TypeScript.

**Cost.** A lagging subscriber makes one more read per 10 s, and holds a second connection in TypeScript.

**Limit.** Live batches wait for 10 s, and in 64 MiB. If the range takes longer at such a rate, the subscriber still falls behind until it gets a gap.
