# One rule for what a scrub awaits

The first scrub merged once its group had nothing to erase. It got a condition for moves, and testers then [broke it in five more ways](bugs/rows-3-scrub-misses-places.md).
The requirement is that a scrub covers what was deleted before its start, in all groups, and ends whatever happens afterwards.

## The places

| Place | How it is emptied |
|---|---|
| Staged and retained batches, fragments, retained messages | Both groups wait for the batches that were accepted at the start |
| Dead rows and purged events | One pass over the services that existed then, until each has been clean once |
| Deleted, moved and vainly staged services | The scrub waits for the IDs that existed then, which are reclaimed first |
| Preimages | One pass deletes those that no export can read |
| Streams | The scrub waits for the acknowledgement of the pages that it finds in them |
| State files | The full merge |
| The log, and older checkpoints | Each replica retires them |
| `trial/`, `abandoned-N/` and any other subdirectory with a log or a state file | The replica does not report its end, and names the directory |

Data moves only down this list, so each step takes its own cut when it begins.

## Across groups

The options were compared by reasoning.

| Option | Result |
|---|---|
| Merge only after all groups have finished erasing | The command needs two rounds, which neither `--resume` nor the command of version 4 knows |
| Start no move while the source erases | The groups start at different times, so a service can hop ahead of the scrub |
| Skip dead rows in the copy | The mirrored deletions and the tombstones still carry their keys |
| **Copy a service only once it has been clean since the destination accepted the batch** | Chosen. A batch is either older than the scrub of its destination, which then waits, or brings nothing old. It needs no message |

**Wrong guess:** that the rule could apply to every member of a batch. A parent that keeps creating and deleting children would keep the copy one child behind for ever. Members that are
younger than the acceptance cannot have old data, so they are exempt.

A destination cannot drop a batch whose source is down, because the handoff may be certified. The scrub of all groups needs that source anyway. `--group` omits such a copy, and says so.
The group [records the omitted batches](bugs/chisel-1-hosted-scrub-replaces-full-scrub.md), because all commands share its one scrub.

## Ending

A cursor over the tombstones does not end: a service can remove new rows ahead of it faster than it advances, and a new removal widens the old tombstones, so they have no age. Instead the
erasure of the awaited service follows the tasks of each block, with the usual budget plus the cost of all that the block has written for that service. Its stored entries then decrease in every block until none
is dead. The extra work is bounded by writes that fuel has paid for.

## Exports

Saving no preimage of a dead row would need the tombstones as of the snapshot for each write, and splits make that lookup linear. Waiting for open snapshots would let an interrupted export delay a scrub by 10 minutes plus 1 s per MiB.
So the scrub deletes preimages itself, with the test that the reader of a snapshot uses. The erasure applies that test once per page, and saves none for dead rows. An open snapshot still has the bounds of its tombstones, of which the lower one is the key of a dead row.

## Not solved

The record of the event indices of a deleted name (suspects-23) stays. Two fixes were examined by reading, and neither was built. Merging the records of a hash range gives gaps to the subscribers of
unrelated services, for ever if one record is from an import. Counting them against the capacity keeps the hash, and lets deletions use capacity that nothing frees.
