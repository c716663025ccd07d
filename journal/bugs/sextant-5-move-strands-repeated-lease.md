# sextant-5: A lease that is repeated after a move strands its calls

**Found by** a model, as the tester "sextant".

**Symptom.** If a member paused during a move, a charge ended as `Failed` with `has_committed`, although no server had got it.

**Cause.** The receipt of the lease stays in the source group, which took the calls that had left for ended, and replied with an empty list. The
destination kept them leased.

**Fix.** The source replies with `MovedLeases`, the IDs and lease numbers. The worker reports a retry without a delay for each, which follows the
service. Rejected: ending all leases in a move sends calls twice; calls with empty requests would make a worker of version 4 reject them; a receipt
with the requests costs the space that waits-3 saved.

**Test.** `repeated_lease_gets_its_calls_or_can_end_them_in_each_phase_of_a_move`, and `moved_leases_are_reported_and_other_leases_are_sent` in
`ssc-worker`.

**Cost.** Such a call takes a report and a second lease. A worker of version 4 warns about that reply, and its calls still wait until their leases
end.
