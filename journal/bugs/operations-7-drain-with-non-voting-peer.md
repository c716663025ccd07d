# operations-7: a drain counted a peer whose clock prevented its votes

**Found by** a model, as the tester "operations".

**Symptom.** The clock of one member was 20 s behind. The drain of another one succeeded, and its restart cost the quorum.

**Cause.** The drain checked only the phase, which is `serving` also while the clock prevents every vote.

**Fix.** The drain, and the warning of `ssc status` about the margin, count only the members whose clocks lie within `max_clock_skew` of
each other.

**Test.** `a_member_whose_clock_prevents_its_votes_does_not_count_for_a_drain` in `ssc-cli` failed before.

**Cost.** A member whose clock is 5 to 6 s ahead may still vote, and does not count. `/readyz` still follows the phase.
