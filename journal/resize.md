# Resizing a group

## Problem

A group kept the size with which it was created. Going from 4 to 7 members needed a restore into a new cluster, with new keys for all clients.

## Which steps are safe

A handover already generates a fresh key among the next members, whatever their number. What limits a step is the last block: a quorum of the old
epoch stores it, and the keys of removed members are refused at once. So a correct member of the new epoch has it if
`old_quorum - removed_members - new_f >= 1`. With equal sizes that is the former rule of f replacements, so one check covers both.

| Step | Members that can also be replaced |
|---|---|
| 4 to 7, 7 to 4, 7 to 13, 13 to 7 | 0 |
| 7 to 10, 10 to 7 | 1 |
| 10 to 13, 13 to 10 | 2 |
| From or to 1, 4 to 10, 10 to 4 | Refused |

Removed members could keep serving blocks, which would allow any step. That needs a second kind of peer in the transport, for a step that two commands also reach.

## Which members leave

An index names key files, data directories, metrics and the evaluation point of a share. So a smaller group drops the highest indices, and nobody is renumbered.
To keep a host with a high index, the operator first replaces a member with a low one.

## How a replica follows

| Option | Verdict |
|---|---|
| Reopen the replica at the handover, as after a full disk | No. It was the first plan, because no part would need to change. But all members would replay their logs, reload modules and drop their clients at the same time |
| Allocate each part for 13 members | No. The pool's rotation would favour member 0, and each load report would grow |
| Resize the four parts that have state per member | Chosen. The pool and the attestations only grow, because a batch of a dropped member may still be in a verification job |

`ReplicaConfig::get_group` returned the genesis entry, from which 15 places took a quorum. It now returns a type with only the members of the current epoch, so code
that needs the genesis has to say so.

The transport follows a handover before the replica's next step, so a connection of member 5 can reach a replica that still has 4 members. That event
now completes the epoch change first. The transport also panicked on a dial of a replica that the registry lacks, which a shrink makes a normal race.

## The pause

Four members of 7 are no quorum, so the new epoch starts only when a new member has executed the last block. In the simulator, a healthy group paused for 2.2 s.
The first guess was a request for blocks to another new member. A trace showed a request for a batch instead: it was lost with the old connection, the new one was
up before the next fetch, and the retries went to the two other new members. A request now ends with its connection, and a new member asks the staying ones first.

No simulator check notices streams that keep the links of the old sizes, because those still deliver.
