# Restarting a group that lost more than f disks

## Problem

A replica without its safety record votes again only after a quorum certifies its rejoin. With more than f of them there
is no quorum, and no command could restart the group.

## Options

| Option | Why not |
|---|---|
| Run `ssc node init` again on the empty members | More than f members forget their locks. A timeout certificate can then drop a certified block that a survivor holds |
| Copy a survivor's directory to the others, offline | The operator must pick the newest lock among the survivors, which is not the highest height, and must move gigabytes by hand |
| Start a new epoch from a chosen height | It needs a signature by the old key, or a second root of trust in every client |
| Tell running, recovering members to stop waiting for their rejoin | Chosen. State sync, catch-up and the adoption of locks already work without a quorum |

We first assumed that more than f lost disks always risk acknowledged updates, and the documentation said so. That is
wrong up to 2f: a certificate needs 2f + 1 durable locks, so any f + 1 surviving disks hold one of them. What the loss
removes is the margin for Byzantine members. The forced rejoin asks every survivor for its lock again, with a fresh nonce.

We then believed that adopting those locks restores all promises of a forced member. The simulation refuted that: a
member had signed a share for a block that no survivor had locked, and later reported a lower lock. The argument that
holds is simpler. The command forces only 2f + 1 minus the survivors, so at most f, and consensus tolerates f members
that contradict themselves. The others rejoin normally. Forcing all of them would not be safe.

With at most f survivors, blocks can be lost. Whether streams survive is decidable: the remaining history is a prefix
of the lost one, so a stream is intact exactly if the other end has not passed its indices. We found no safe repair for
the other case, because call IDs are reused and the other group has acted on the lost calls. It needs its own flag.
[rollbacks.md](rollbacks.md) corrects both statements: the indices miss a peer that was restored too, and a repair exists.
