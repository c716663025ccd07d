# known-12: A new client cannot reach a moved service while its original group has no quorum

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang. **Promise:** P5, B5, B10 (W11).
- **Steps:** Move a service from group 0 to 1, and update it there. Kill two members of group 0. Run `ssc query`.
- **Expected:** A reply from group 1, of which all members serve.
- **Got:** Exit 6 after 30 s. Every CLI command is a new client.
- **Runs:** 2 of 2. **Control** (a service whose name hashes to group 1): passes, 1 of 1.
- **Cause:** crates/ssc-client/src/client/routing.rs:26-40 learns a route only from the group that it asked.

**Why a search alone is unsafe.** A new client sees the same certificates whether the service has moved to another group, or that group is compromised
and only claims so. So the client needs evidence that the first group has signed, from a party that still answers.

**Fix.** A stream message is already certified by its source. A group now sends its route table, in 64 pages, to all groups: the affected pages at each handoff
and installation, and all changed pages to a new peer, after a repair, and under each new key, which covers epochs, restores and migrations. The receiver stores the newest
message of each page with its stream proof (`moving/route_pages.rs`). A client whose group does not answer fetches that [certificate](../../docs/protocol.md#route-certificates)
from the other groups, and follows it like `Moved`, through any number of failed groups.

- A page leads only to a present or former host. A former host answers `Moved`, so every read is still certified by the host (P4).
- A page proves nothing about a request. A client therefore checks the route before its first update to a group, and signs again only on `Moved` (P2).
- A page names its epoch, because the stream head of a later epoch still proves old messages.
- Calls had the same mistake: an added group had missed the redirects of earlier moves, and needed the original group for its first call. It now refreshes its routes from the pages.

**Tests.** `moves::` of `end_to_end` (chains, a move back, a new key, a growth, a restore), `route_certificates` of `ssc-client` and `route_certificate.test.ts` (also forgeries),
`moves::route_pages` of `ssc-execution`, and a property test of the proofs in `ssc-messaging`. The simulator executes the pages, but its clients do not use them.

**Cost.**

- The first update of a client to a group takes one more round trip. With a failed group, the first operation takes 0.3 to 1.5 s longer.
- A handoff sends one message per affected page and group. A new key sends at most 64 to each group. A group stores at most 64 pages per other group, of about 1 KiB and 12 bytes per route.
- A compromised former host can answer for the service while the group of its slot does not answer, because nobody can then prove a later move. A new key of that group voids its old pages.

**What remains.** [known-12b](known-12b-caller-that-missed-a-move-needs-the-old-group.md).
