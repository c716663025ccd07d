# Batches and the detection of censorship

## Problem

Every replica broadcasts batches, and a block lists their digests. Three things need a design: bounding the memory
that a faulty origin can occupy, removing ordered batches from the pool, and replacing a leader that leaves batches out
without letting a faulty origin frame an honest leader.

## Options

1. **Signed, numbered batches with a watermark per origin.** The starting design. The signature lets a follower
   forward another origin's batch, and stops a leader from inventing a huge number that would poison the watermark.
   It needs rules for gaps, for equivocating origins, for numbering after a restart or a wipe, and for requeueing a
   batch that a later one overtook. It adds one signature per batch, which a batch of unsigned reads would pay alone.
2. **Only the origin watches its own batches.** No signatures. But an idle group with a paused leader then has one
   suspecting replica, and needs f + 1 client retries before a view change. Rejected for that delay.
3. **Unsigned batches, identified by digest and charged to the sender.** A follower that holds a batch for long offers
   its digest to the leader, which fetches it under the *follower's* quota. Whoever made the batch no longer matters,
   so there are no gaps and no equivocation. A certified batch is removed by digest, and a short history keeps late
   copies out. If the history fails, the batch is ordered twice, which execution treats as duplicates anyway.

Option 3 is built. The options were compared by reasoning, not by measurement.

## A case that was missed at first

A follower that skipped blocks through a state sync still holds their batches. It would offer them, the leader would
ignore them as already certified, and the follower would suspect an honest leader. An offer therefore carries the
follower's certified height, and the leader orders the batch again if the follower is already past its block.

## Slow leaders

A fixed latency threshold would change views under overload and on long links. A follower instead pings its peers once
batches are slow. The answers pass through the peers' event loops, so they include their CPU queues. Only a latency
above 400 ms plus 16 such round trips, sustained for 3 s, counts against the leader.
