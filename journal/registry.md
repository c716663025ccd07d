# The registry as replicated state

## Problem

The registry was a file that every process read once. Replacing a member changes a group's key and members, and every
other group and client must follow: also one that was down for several epochs, and knows none of the serving members.
Namespaces and operator keys must change too. No group may be a master, and no call may wait for a lookup.

## What is replicated

| Option | Result |
|---|---|
| A registry group that orders all changes | One order for free. But no member of any group can be replaced while that group is down, and its own replacement is a special case. Rejected |
| Signed snapshots, of which the highest version wins | Simple to spread. But operators would have to sign group keys, which exist only after the key generation, so a handover would wait for people. Rejected |
| **The genesis and self-verifying records** | An update has a threshold of operator signatures, and a handover has a group's certificate. Anybody can carry either. Chosen |

Groups see updates and handovers in different interleavings, so the result must not depend on the order. Three cases
broke that in the first draft:

- An update that names an epoch was a no-op in a group that had not seen the earlier handover. Now it is not valid there
  until that handover is applied.
- A handover carries addresses, and undid a `set-address` that another group had applied first. Now a known member keeps its
  address.
- An update that does not fit would be refused by some groups and accepted by others, which ends their agreement on the
  version. Now a signed update always takes its version and such a change is a no-op. The command checks before it signs.

`every_order_of_the_records_gives_the_same_registry` applies its records in 100 random orders.

One case remains. If a replacement is cancelled, hands over nevertheless, and the new member's address is changed by an
operator who knows of neither, groups can differ in that address until it is set again.

## Two updates of one version

Two honest operators can propose at the same time. Submitting to the lowest reachable group first does not order them: that
group may accept one update and go down. Letting the higher digest win lets removed operator keys undo their own removal.
So the threshold must be a majority, and a key signs one update per version, which it records beside its file. The cost is
that a split vote needs a person to delete that record. A key that is copied to two machines defeats it.

## How records spread

The first plan had three mechanisms: a peer message, a client message, and a fetch after a failed key check. Each needed its
own handling of a slice or reply that overtakes its record. The transport now does all of it: the hello states a position,
and each side writes the missing records before any queued frame. A command delivers an update by asking for a status.

- A connection holds only an index into the history, and records are encoded when the socket has room. So an
  unauthenticated connection that claims to have nothing costs no copy of the history.
- Each replica also probes a random one every 5 to 10 s, without a key. The guess was that a group that was down needs
  this, but its test passed without probes: the subscriptions of its streams bring the records. Probes serve replicas that
  have no connection: one whose group lacks a quorum, or a replaced member that comes back.
- A test with three missed epochs found a wrong guess: a hello was verified after each record. After the update that named
  the new member it passed as a *joining* member, and the next record, the handover, closed the connection. A joining ID
  now waits for all announced records.

Connections follow the verified records and not the certified state, which would be too late: a group whose addresses
have changed has no quorum with which to order the change. Only execution waits for a block.

A replaced member first exited 2 s after it learned of the handover. A faulty leader can give that certificate to it alone,
and it then erases its share, so a partition of 2 s could have halted the group for good. It now runs, also after a restart,
until f + 1 members name the new epoch in a hello.

## Streams

Keeping old keys valid for slices in flight would save one round trip per handover, but a removed quorum could then forge
messages for ever. Induction accepts the current key only. The puller drops what it holds and subscribes again from the
certified index. An old slice had counted as a forgery, which closes the connection; now it only changes the server.

## Activation

A replica that lacks a version must stop before the block that activates it. If every replica submitted every record, one
activation would halt a group that had missed the rollout, with no way back. So a replica does not submit an activation
that it lacks. With one protocol version, tests cover the refusals and not a successful switch.

## Measurements

The dev profile, data in memory, 22 shared cores at a load average of 50. Each figure is the range of five runs of the whole
command.

| Command | 2 groups of 4 | 100 groups of 1 |
|---|---|---|
| `ssc registry show` | 20 to 25 ms | 50 to 75 ms |
| `ssc registry set-namespace`, until all groups have applied it | 57 to 74 ms | 149 to 216 ms |
| `ssc registry rotate-key`, until the group serves in the new epoch | 97 to 199 ms | 232 to 329 ms |
| `ssc query` from the original cluster file, 15 records behind | 15 to 29 ms | |
| The same, 205 records (100 epochs, 69 kB) behind | 28 to 33 ms | |

In the end-to-end tests, the longest call between two groups took 0.29 to 0.60 s while members were killed and replaced.
