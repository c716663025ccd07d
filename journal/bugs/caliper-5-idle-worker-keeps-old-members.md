# caliper-5: An idle worker or gateway loses its group when all members are replaced

**Found by** a model, as the tester "caliper".

**Symptom.** All members were restarted and then replaced, one at a time. A worker that had no call meanwhile let all later calls time out, and a gateway without requests answered 503 for good.

**Cause.** Only a connection brings registry records, and an idle client redials no member. The worker's waiting client knew the new members, but its other clients had histories of their own.
The I/O threads of one client had the same defect: each published its records, but read those of the others only for an unknown group.

**Fix.** Each thread compares a change count of the shared history before it runs its commands. `Client::create_sibling` gives further connections on the same history, which the
worker and `ssc backup create` use. That deletes their merges, including that of [tang-1](tang-1-upload-client-keeps-old-registry.md), and the two ways in which a thread was told of records.
A gateway fetches the registry every 2 s through a sibling. The balancer needs nothing, because its one client asks all groups in each interval. A scheduled backup is a new process each time.

| Option for the gateway | Result, by reading |
|---|---|
| Fetch through the client of the requests | Rejected: an overdue status closes a connection that has requests and subscriptions, and a failed dial makes requests fail fast for up to 1 s |
| Periodic probes of a random replica | Rejected: a group of one member can be replaced between two probes |
| Fetch through a sibling | Chosen: its connections stay open, and bring records at once |

**Tests.** `idle_thread_gets_the_records_of_another_thread`, `idle_client_gets_the_records_of_its_sibling`, `lease_client_gets_the_registry_records_of_the_waiting_client` and
`gateway_without_requests_learns_registry_records_also_after_a_disconnection`. The two tests of the size classes of reports now compare connections at one mock group, because a worker's clients can no longer have different clusters.

**Cost.** One atomic load per round of an I/O thread. A gateway has one more thread, and one more connection and a status request per 2 s at each member of group 0, or of all groups while that has no quorum.

**Limits.** A program that embeds the client and stays idle must call `fetch_registry` itself. A gateway stores no records, so a restart needs a cluster file or history with one address that answers.
