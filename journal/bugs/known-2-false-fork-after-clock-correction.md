# known-2: a member that stopped while the clocks were ahead counted as forked

**Found by** a model, in the [review of operations](../review-operations.md), and reproduced by a model as the tester "known".

**Symptom.** After the clocks were corrected and the log was trimmed, its peers ignored it, and a group with one fault stayed down.

**Cause.** A lower block with a later time counted as a fork, although block time decreases after a correction.

**Fix.** Times no longer show a fork; see [twins-1](twins-1-false-fork-after-handover.md). The first attempt ignored them altogether,
which caused [faults-1](faults-1-lost-history-replaces-the-new-one.md).

**Test.** `only_the_digest_or_the_view_of_a_certified_block_shows_a_fork` replaces a test that asserted the comparison of times.

**Cost.** A member whose lost blocks lay below the trimmed log looked like a lagging one; see [faults-4](faults-4-lost-blocks-not-archived.md).
