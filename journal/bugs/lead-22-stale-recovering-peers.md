# lead-22: a rejoin from before a state sync ends a recovery

**Found by** a model, by reading.

**Symptom.** A member with a late proof of its rollback voted again at once, although no other member was recovering.

**Cause.** Only an applied block removed a peer from `recovering_peers`, and a sync skips blocks.

**Fix.** A sync clears the set. A recovering member repeats its rejoin for each probe, and a member with a late proof probes all peers, so it still counts each of them.

**Test.** `rejoin_from_before_a_state_sync_does_not_end_a_recovery` and `recovering_member_repeats_its_rejoin_for_a_probe` in the simulation of `ssc-consensus`. The model check has no late proofs.

**Cost.** One rejoin per answered probe, within the response budget.
