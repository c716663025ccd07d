# Live events without subscribers in the state

**Problem.** 10,000 browsers want each message of a room at once, through a gateway that they do not trust. The web app
polled with certified reads, so the group's work grew with the number of viewers. Chat is also half of the benchmark's
updates, so whatever an event costs, the main job pays.

| Question | Options | Choice |
|---|---|---|
| How a live event is certified | A new root in the header; a leaf of the reply tree | The leaf. The header, the slices and both clients' proof code stay as they are |
| How an old event is certified | A Merkle mountain range per service; stored certificates; a certified read | The read. It also runs the authorization, and its nonce proves the newest index, which no stored proof can. It costs one read per 256 KiB of backlog |
| How a replica learns of a subscriber | A registration in the state; a bearer token for any replica; the connection that gets the grant | The connection. The events after the grant follow it in order, so no replica keeps a history for late arrivals. A gateway's subscribers spread over the members, which then cover for each other |
| Revocation | Leases only; a check per event; a generation number | Leases and the generation. A check per event is work per subscriber. The block of a revocation carries no events, because they would reach the revoked subscriber first |
| Slow subscribers | A queue each; cursors into one shared log | Cursors. A reader that falls out of the log gets a new grant, which is also the recovery from every other fault |
| Retention | Against the storage quota; a ring with expiry | The ring. It needs no deletion and no accounting, and a full one cannot stop the service |
| Topics | One sequence per service; named topics | One sequence. Its head fits in the service record, which is already cached. Events for single users need a service each |

## The cost for `chat`

`ssc-execution`'s example `beryl`, with four binaries on the same core at the same time, 8 times, at a load average of 79.

| Build | µs per `chat` | Median ratio to the first row |
|---|---|---|
| Before events | 16.3 to 19.4 | |
| A copy of that binary | 16.5 to 19.5 | 1.008 |
| After, no room was subscribed to | 16.7 to 20.5 | 1.021 |
| After, every room emits | 19.1 to 24.0 | 1.15 |

Emitting in every room would have cost 15% of execution, and more in flushes, which this example leaves out. Skipping
the write inside the platform while nobody listens would have been free, but a first subscription from index 0 would then
find nothing. So the platform keeps every event, and the room asks `has_been_subscribed`, which costs 174 fuel per `chat`.
That flag never resets: with an expiring one, a returning subscriber would see consecutive indices across missed messages.

## Found on the way

- A service that is deleted and created again would have sent its events to the old service's leases. Its first grant
  now revokes them.
- Anonymous subscriptions share one authorization, so at first only the reply bytes limited their backlogs: about 500,000
  reads in one block. Grants now have a fuel budget.
- The end of a response does not close a socket that takes no bytes, because nothing polls its body. That needs a write
  timeout.

Five planted faults each failed a test: no write timeout, a revocation without effect, no check of consecutive indices,
no report of withheld events, and an unverified delegation.
