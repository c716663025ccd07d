# J34: a member kept voting after a late proof of its rollback

**Found by** a model, in the [review of operations](../review-operations.md). It is reproduced in the simulation of consensus only.

**Cause.** A proof was ignored once the group had certified past it. Otherwise one returning member could make more than f restored
members recover at once, and halt a group that had long continued.

**Fix.** Every proof stops the votes and starts a rejoin. After a late one, the member resumes without a certificate only if f other
members send a rejoin too. That takes more than f faults, and leaves no quorum that could certify one. Removing the exception
altogether was rejected for the halt above.

**Tests.** `late_proofs.rs` in the simulation of consensus. `a_forgotten_vote_starts_a_recovery_even_if_a_certificate_supersedes_it`
replaces a test that asserted the exception. The model check forks the log if a late proof is ignored.

**Cost.** A late proof ends a view, and the member counts as unavailable until its rejoin.
