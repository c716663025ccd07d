# Rollbacks of more than f members

## Problem

In a group of 4, we copied the data of two members, completed a call x to another group, restored both copies and started them
with the member that had missed x. A new call y had the index and the ID of x. The callee's group skipped it as a duplicate,
and the caller took the stored response to x. With one copy per group from different times, all streams stalled, and
`ssc cluster recover` printed that they continue: it compared counts, and in one direction only.

## Binding a response to its call

| Option | Cost | Result |
|---|---|---|
| A digest of the call in each response | A hash and 12 or more bytes per call, in the response and in the stored slot | Rejected. A fan-out sends a few bytes per call. It also misses a callee that has lost an acknowledged call |
| Invocation IDs from the block time | About 4 bytes per invocation | Wrong: a suspended invocation resumes in both histories, and reuses its handles |
| The accumulator at the acknowledged index | The source needs its frontier at any index: a second hash per message, or a frontier per segment | Rejected |
| One digest over both accumulators | No bytes | A mismatch does not tell a fork from a forged message, so one replica could stop a stream |
| The head that proved the inducted messages | The source has computed it already, and stores 13 bytes per segment | Chosen |

`measure_streams`, old and new alternately, six runs each on a loaded host. The time is that of sending, serving and inducting
one message, from the best to the worst run. A slice also costs a signature check, which the replica budgets at 24 µs.

| Groups | Messages per slice | Fixed bytes, before | After | µs before | After |
|---|---|---|---|---|---|
| 4 | 100 | 242 | 263 | 0.79 to 0.91 | 0.81 to 0.89 |
| 60 | 20 | 369 | 390 | 1.21 to 1.44 | 1.19 to 1.71 |
| 60 | 1 | 366 | 385 | 4.10 to 5.59 | 4.69 to 6.45 |
| 142 | 2 | 431 | 450 | 3.01 to 5.16 | 3.37 to 6.17 |

Three first assumptions were wrong.

- Binding to the content is not enough. A client that repeats the same transfer after the rollback produces the same bytes, so
  the stream does not fork, and two acknowledged calls run once. Hence 4 bytes of the block digest in each message of calls.
- The peer cannot see a regression by itself, because a lower head is also what a replayed slice looks like. The group that
  was rolled back always can, from the peer's head. So it stops first, and its head tells the peer. For lost inductions this
  needs the acknowledged index in the head, so an acknowledgement now changes the stream root, although nothing is sent.
- One verified digest is not enough. A faulty leader can order a newer head without messages before each honest slice, whose
  older acknowledgement could then not be checked. Refusing it stalls the stream, and accepting it is unsafe if both groups
  were restored. The digests of deleted segments stay until the induction has reached that newer head.

The first seeded rollback test passed with the digest check removed: the restored group heard from its peer before it had
reused an index. It now runs alone for some blocks first, and seed 7 gives a call the wrong response without the check.

## Repair

Resuming at a common prefix needs the messages that acknowledgements have deleted. A repair therefore starts empty streams, and
ends all open calls of the pair. It is a registry update, because that has the operators' threshold, reaches a group that is
down, and is applied again by a group that is restored to before it. Queued calls from the old generation still run: dropping
them would lose payments that were debited. Each remembers its generation, or its response would answer the call that reuses
its ID.

The outcome is `Failed` with `has_committed` and a new reason code, which deployed modules decode as `Other(5)` and do not refund.

## Backups

A consistent backup of a running cluster needs a cut that no message crosses backwards, and the retention of acknowledged
messages until every group has taken its copy. We did not build that. Stopping all replicas is a power loss, which the system
already survives.

## An old key file

| Option | Result |
|---|---|
| The group rotates its key when a member asks | Every verifier requires an operator's update for a handover, so that a faulty group cannot grow the registry |
| Derive the secret of the key generation from the identity key | The identity key and any old state would then yield the erased shares |
| The repairable threshold scheme of `frost-ed25519` | Chosen. It needs a round among the helpers, and state at each. It cannot name a faulty helper |
| The same sum with pairwise Diffie-Hellman masks | Built first, for its one stateless round. Removed in [review](review-version-2.md), because it was new cryptography |

All messages are signed for their epoch and recipient. The connection alone is not enough: a message of a replaced member
can still be queued when the helper enters the next epoch.

An old key file can recover the current share, which weakens no promise. Its identity key signs the member's votes and
timeouts in every epoch, and would receive the member's share in the next key generation. Whoever holds it is therefore one of
the f faults with or without the recovery. A replacement changes that key, and helpers check requests against the members of
the current epoch. A rotation only makes leaked shares useless. A new identity key per rotation would not help: the thief
could announce it as well as the owner.

## A member that holds the lost blocks

The others adopted its certificate if that was higher, and could never fetch a chain to it. Its lock could also prove a forgotten
vote of every restored member, which made more than f of them recover at once.

| Option | Result |
|---|---|
| A new epoch that excludes the old history | Rejected. A key generation needs all members, and an operator who knows of the member before it starts |
| Adopt a certificate only with its chain | Rejected. A replica behind a trimmed log never sees the chain |
| Compare the newest certified blocks before a connection is used | Chosen. It adds one message delay to each connection between members |

The log of the higher side decides. If it is trimmed, a lower block with a later view or a later time shows the fork. A lower
block without either looks like a lagging member, and a state sync repairs it. Its votes are why a late proof of a rollback no
longer counts once the group has certified past it. A member that connects while the restored members prepare their first block
can still split them, and a lost handover is not covered.
