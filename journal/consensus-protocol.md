# The consensus protocol

## Problem

A reply needs a threshold signature over the result of execution, so ordering must be followed by a signing round in any
case. The fixed cost of a block must stay near 0.6 ms per follower, because a transfer crosses five blocks and forces
about 40 blocks/s on one core. A replica that lost its disk must not fork the log.

## Choice

Two phases with a stable leader, where the second phase is the signing round, and Jolteon's view change. The rules are
in `crates/ssc-consensus/src/consensus.md`. With 7 replicas a block takes 28 messages, 242-265 µs on a signing follower and 312-351 µs on the
leader. All-to-all votes would save one message delay and raise the votes per block from 6 to 42; they were not built.

| Decision | Reason |
|---|---|
| Proposals are unsigned and carry no prepare certificate within a view | The connection is authenticated and ordered, and `Prepared` precedes them |
| The leader verifies only the first quorum of votes, in one batch; a follower skips its own | Later votes are never used |
| The sign request rides on `Prepared` and names no header | The leader sends it before it has executed the block |
| Only signers persist the lock at once | The others write it with their next vote |
| Any higher prepared block becomes the lock, also after a timeout | A higher lock is always safe, and one field serves as lock and as the parent of the next proposal |
| The first block of a view never executes | One rule in place of "only if the window is full". It costs one more voting round per view change |
| Suspicions expire | Otherwise f + 1 unrelated transient delays during a long view would end it |
| Every replica, not only the leader, times out on a committed rejoin | A faulty leader could otherwise keep the rejoined replica from voting |
| Only an executing block ends the backoff | An empty first block can be certified within a timeout that is too short for a full one |

In simulated time with 0.1-0.2 ms per message and 0.25-0.5 ms per `fdatasync`, 6 more blocks are committed 7 ms after the
leader and its successor are killed, and 3 blocks 1.004 s after work reaches a group with a paused leader.

## Mistakes

- **Certificates out of order.** At first the leader aggregated whichever attempt completed. A review showed that a
  later block could then overtake an earlier one with different signers. That one would be final without a certificate for
  its replies, so its clients would have to resubmit. Blocks are now certified in order.
- **A share timeout that a faulty signer controlled.** It followed the mean duration of an attempt. A signer that answers
  10% later each time is never overdue and raises the timeout without limit. No random seed showed this, because progress
  continues; a review did, and a test reproduced it. The timeout now follows the median share.
- **A harness that passed too easily.** The first 4,000 seeds found nothing, so we planted 11 faults. The tests missed
  three: no `recovering` after a wipe, a rejoin with an old nonce, and timeouts that report the genesis as their lock. A
  fork needs a precise adversary, and the probe and the exchange of certificates masked them. The checker now asserts the
  promise behind each signature directly, and all 11 are caught. Two of them (the first-vote rule, rollback detection) are
  caught only by directed tests. Seeds 0 to 4,999 pass with this checker: 281,408 blocks, 80,052 views and 18,847 rejoins.
- **The first model was too large.** With 2 views and height 2 it did not finish in 60 s. Dropping votes for prepared
  blocks and forgetting who formed a quorum gave 5.9 million states; signing shares eagerly in the last view gave 760,177.
  The model is separate from the production code, whose nonces and timers would make every state distinct.
  Searches with the bounds 2,3,2 and 3,3,1 (views, height, variants) were stopped unfinished after 4 CPU minutes each.

## Rejected

Letting a replica with a skewed clock vote once f + 1 others have. It would tolerate more than f skewed clocks, but f + 1
clocks that are wrong in the same direction could then move block time, where it now takes 2f + 1.
