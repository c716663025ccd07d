# Changing the members of a group

## Problem

A dead or compromised member could never be replaced: consensus had one epoch, and a FROST key cannot drop a share. A
replacement needs a new key, a point in the chain at which it takes over, and a commit pause below 2 s.

## Who must take part in the key generation

| Option | Result |
|---|---|
| Close each phase after a timeout, once 2f + 1 have sent | Rejected. A faulty leader decides who is late. It can leave out f correct members, so that the new key has f + 1 correct holders, and then halt the group for good by going silent. The planted fault `handover-without-all-members` is this option |
| Let an absent member decrypt its share later | Rejected. A faulty dealer can cheat exactly the absent members, and nobody else can check that. It needs publicly verifiable sharing, which the library lacks |
| Wait for all next members | Chosen. A faulty member can block the replacement, but never the group, and the operator can replace all f at once |

The choice also means that a continuing member is never more than one handover behind.

## Where the new epoch starts

A block from an earlier view gets no certificate of its own, so the handover block may be proved by descendants, and
replicas may hold different ones. Starting from "the" certified descendant would need a rollback of committed blocks. So a
certificate with a handover is never adopted: it only ends the epoch, and the next epoch commits the handover block. For
that the handover names the block's view and digest, not only its height.

Views continue from that block instead of restarting at 0. Ranks then increase along the whole chain, and the block tree,
the log and catch-up needed no notion of epochs beyond verifying a certificate with an older key.

## Smaller choices

| Question | Choice | Instead of |
|---|---|---|
| Telling epochs apart on the wire | One announcement per connection | An epoch in every message, which costs bytes on the main path |
| Storing secrets | An action that the driver finishes before all later ones | A job, which needs a state between the epochs. The write blocks the event loop for two `fsync` calls, twice per handover |
| Proof that a key has signed nothing in an epoch | The key file has no share of it yet | A marker in the log, which a wipe removes |
| Serving state after the handover | Continuing members only | Also the replaced ones until the first certificate. With at most f replaced, a correct continuing member has every block, and the old keys can be refused at once |

## What failed

- In a group of one, the leader signed the handover block in an endless loop: a certificate that is not adopted did not
  end its signing attempt.
- Restarting consensus made a replica decline its waiting clients and drop its subscriptions, although commits paused for
  under 100 ms. The slowest operation of a run took 445 ms, and 184 ms once the replica kept serving (one run each, 2
  groups of 4, development build, loaded host).
- A joining member lost 300 ms twice per handover. It asked a peer for a block that only another peer had committed yet,
  and it waited for an answer on a connection that the handover had closed. It now asks the sender of the certificate, and
  a disconnect ends the request.
- A replaced member first exited 2 s after it saw the handover. A faulty leader can give the certificate to it alone, and
  with its share erased the old epoch has no correct quorum, so a short partition could halt the group. It now runs
  until f + 1 members have the handover. This was found by reading, because the simulator never stopped it.
- Random faults hit the moment of the handover too rarely: 13 of 490 handovers were proved by a descendant. Cutting the
  power of the leader that has just formed the certificate raised that to 54 of 524.
- With more handovers and faults per seed, one seed restarted a group of one several hundred times, and each view added an
  uncertified block. That found an older bug: a certificate evicted the blocks more than 256 heights below it before they
  were committed, and no peer could supply them. Only an incomplete chain is evicted now.
- The one violation in the first 1,300 seeds was the checker's: it charged a joining member's wipe to the member with the
  same index.
