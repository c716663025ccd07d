# Review of consensus, group keys and the replica

Model-reviewed: a model that had not written `ssc-consensus`, `ssc-crypto` or `ssc-replica` read their protocol code
against the promises and the rules C1 to C6, K1 to K4, R1 to R4 and S4. It found no fork and no loss of acknowledged
data. It found one way to leak a key share, and several ways for f faulty replicas to stall or exhaust the others.

## Fixed

| Severity | Finding | Fix |
|---|---|---|
| High | Nonces came from a stream seeded at start. A restored memory snapshot repeated all later nonces, which leaks the key share | The node draws each nonce from the OS. Outstanding nonces end with the connection to the leader |
| High | A reconnect cleared a signer's debts without a penalty. Two faulty signers could take turns and end every attempt of an honest leader | Open debts earn the penalty |
| High | `GetBatches`, `GetBlocks`, `OfferBatch`, `Ping` and reconnects were unmetered, and one request could name the same 2.5 MiB batch 64 times | A byte budget per member; each digest is served once |
| High | A follower whose disk was slower than the group buffered log records without limit, since the others needed no vote from it | It stores no batches above 16 MiB of unwritten records |
| Medium | One connected but silent peer held a catch-up to 64 blocks per fetch timeout, and a slow one to 64 per 300 ms. Both can be below the rate of new blocks | Silent and slow peers lose their turn. In the test, timeouts fell from 334 to at most 22 |
| Medium | A slow leader escaped the monitor by filling its blocks, or by following each slow block with a fast one, and could then raise the view timeout to 8 s | Long waits for certificates are summed by time |
| Medium | A faulty origin made an honest leader appear slow by sending its batches only to followers | Batches of an origin that needed an offer do not count |
| Medium | Invalid batches were only logged and used no quota, so they could take all CPU time and double the cost of valid ones | The sender has no quota for 10 s |
| Medium | An execution a little longer than the view timeout changed the view each time, because short blocks between long ones undo the backoff. It also made every signer overdue | Execution time moves the view and share deadlines, and the leader monitor allows for it |
| Medium | A follower that never voted before the prepare certificate gave no commitments, so a stalled signer cost 500 ms | It sends them on the prepare certificate |
| Low | Abandoned blocks kept their batches in memory, and were fetched again, until their height was certified | They leave the window with their view. The log keeps voted ones |
| Low | With a large `batch_cost_us`, small slices and requests together could exceed the cost limit of a batch. No peer would accept it, and its origin never drops it | Slices count against the requests' budget |
| Low | A catch-up kept one certificate per 64 blocks, so the blocks between were applied without a header comparison | Answers carry all certificates |
| Low | A group of one resigned view after view during a replay | It does not resign for lag |

The tests of these fixes were run with the fixes disabled, and failed. No test observes the node's choice of the OS
generator, or the budget for offers and reconnects. With the fixes, 1,500 simulator seeds and 400 seeds of the consensus
harness had no violation. After the last two rows and the replay fix below, 600 simulator seeds had none.

## Checked and found correct

FROST against RFC 9591, sections 4 and 5: nonce derivation, the binding-factor input with the group key and one factor
per signer, the group commitment, the challenge, Lagrange coefficients and share verification. A commitment that travels
as P/8 is sound: multiplying by 8 yields a point of prime order, the identity is refused, and every hash takes the
canonical encoding of P. A relay can add a small-order point to P/8, which changes neither P nor a share, and a signer
recognizes its own commitment by its exact bytes. This was a reading from knowledge of the RFC plus the existing
bit-for-bit tests, not an audit.

## Skipping queries in a replay

A certified header has the reply root, so a replay need not run public queries. Skipping them one by one is unsound:
all reads share a budget, and an answered signed read is recorded in the state. A replay therefore skips all reads of a
block or none. The gain was not measured.

It broke once within minutes. A concurrent change began to charge module loads through a replicated LRU list, which
queries also reordered, and replaying replicas diverged. Each change had passed its tests alone; the simulator's fixed
seeds and the replay check of the execution tests both fail on the combination. Whatever a public query changes in the
state, a replay must change too. Both now mark the modules of all queries as used beforehand, and a block in which a
query may load a module runs all its reads.

## Left

- A memory snapshot still holds up to 20 unused nonces, which a faulty leader that keeps the connection alive can have
  used again. No generator helps there. It needs a VM generation counter, or no snapshots.
- A faulty leader may take 400 ms per certificate indefinitely, more with expensive blocks, and may censor for 128 full
  blocks. A faulty member may end one view per 5 s with rejoins.
- The quota of a sender counts bytes and batches, not CPU time. A faulty origin's valid batches of the maximum cost
  take whole blocks in their turn.
- A member that is disconnected for an invalid message may reconnect at once.
- One false `Trimmed` starts a state sync at a replica that is a checkpoint behind and has applied nothing for 2 s.
- With a disk that never completes a write, block and certificate records still accumulate in the log buffer.
- During views without any certificate, each view leaves its blocks in memory: one empty block under an honest leader.
