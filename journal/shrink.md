# Removing a group

## Problem

An emptied group still answered for its slots, confirmed every move and was part of every backup. Stopping it broke all three.

## Two updates

One update cannot work: between the check that a group is empty and the block that retires it, a balancer could hand a batch to it. So a first update
closes the group. It refuses offers from then on, and "hosts no name and has no incoming batch" becomes a stable fact. Sources also abort their moves to a closed
group. That is what makes a group that never started safe to retire without its answer.

The command moves the slots before it closes, because a closure cannot be undone and a lack of space shows only in the moves. Reopening was rejected: every
stable fact below would need a version.

## Who decides that nothing depends on it

| Option | Verdict |
|---|---|
| The closed group runs a protocol with all others, and certifies its own end | No. It needs new stream messages, their repetition after a repair, and a special case for a group that never started |
| The command asks each group with a certified read | Chosen. The order is the closed group, all others, the closed group |

The first answer says that all its messages are acknowledged, so no answer to a fence can still give another group a route to it. The others then report that they have no
route, hold, open call or relay through it. The last answer covers the calls that it has forwarded meanwhile. Operators sign the result, as they sign a stream repair.
A retirement is in fact the last repair of its streams, so one that is signed too early ends calls with an unknown outcome and leaves none open.

## What outlives it

- **Trust.** A group believes a host if a chain of announcements leads to it from the group of the slot. A group that is added later cannot get the announcement of a
  retired one. The first plan let the successor adopt and announce that set, which would let each of those groups speak for the successor's own slots. The set is
  in the update instead.
- **Requests.** Only a group can prove that a request to it never ran. The update has the last expiry of a request that it may have run. A later one gets `Moved` from
  the Rust client itself. The group stays until the outcomes of the earlier ones have expired, so no promise is shortened.
- **Routes for browsers.** The TypeScript client verifies no update. A signed last statement of the group would have needed a gateway endpoint and a second
  verifier. But other groups already store its route pages for outages, so a closed group sends all 64, and nothing else changes. The cost is one route check after 4 idle minutes. An
  update that reaches a retired group anyway gets [its proof from the new host](finding-services.md). Neither design protects old exported keys against 2f + 1 shares that were not erased.
- **Its ID.** State, streams and backups are indexed by group. A retired group keeps its entry without members, so every loop over replicas skips it without a change.
  Its position in a history counts as the last possible epoch, or a handover that raced with the retirement would be missing from some histories forever.

The credits of a group are still divided by the number of IDs, because open calls were admitted under that divisor.

## A removal that was not stored

Seed 1 of the shrink scenario stopped a group of 4 while one member recovered. A retirement removed the retired group's request from the trust record in memory. The record was written only when the
exchange sent a new request, which it does for every peer but a retired one. A member that restarted afterwards loaded the old request, and computed another header at the next write of that
record. No wrong header was certified. The removal is now written.
