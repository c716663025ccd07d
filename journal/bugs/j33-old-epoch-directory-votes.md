# J33: a data directory from an earlier epoch voted without a rejoin

**Found by** a model, in the [review of membership](../review-membership.md). Runs of real processes did not show it, because a peer held a
later vote. `a_disk_from_an_earlier_epoch_recovers_without_a_proof_from_a_peer` drops those votes, and reproduces it.

The cause, the fix and the cost are those of [operations-1](operations-1-wiped-member-votes.md).
