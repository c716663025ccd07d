# sectors-4: one unreadable log sector of one member keeps `ssc dev` from starting

**Found by** a model, as the tester "sectors".

**Symptom.** The member exited at every start of the cluster, and `ssc dev` then stopped the others.

**Cause.** The check of [forks-4](forks-4-transient-read-error-cuts-logs.md) asked once, while the peers were still starting.

**Fix.** It polls the peers for up to 10 s.

**Test.** `unreadable_log::member_waits_for_a_quorum_of_peers_and_changes_nothing_without_one` in `ssc-cli` fails if the member asks only once.
It starts the replicas singly, because `ssc dev` would race against the 10 s.

**Cost.** Without a quorum, such a replica exits 10 s later. Peers that take longer to serve still fail the start of `ssc dev`. No attempt failed.
