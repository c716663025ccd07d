# seed-2: a stream stalls while its only honest link has a member that is catching up

**Found by** a model, with `ssc sim --seeds 300465`.

**Symptom.** 22 operations were unanswered for 120 s, although both groups certified blocks.

**Cause.** A group of 7 and a group of 1 have three links, because f faulty members cannot cover those. But faulty members that vote
let the group run ahead of f honest ones, and a member that is catching up neither pulls nor probes. Here one link forged slices,
one withheld its batches, and the third had an eighth of the CPU speed. The three healthy members had no link, so they ignored the stall. The
polls of the waiting moves kept the slow member behind.

**Fix.** After 5 s without a new acknowledgement, each member of the source probes one further member of the destination, another
every 5 s. A replica accepts an announcement from any member, and waits 2 s before a takeover if they share no link. One serving
honest member on each side now suffices.

**Test.** `stream_drains_while_faulty_and_lagging_members_cover_all_links`, and the seed.

**Cost.** While a group without quorum has unacknowledged messages, each member of their source dials one more of its members per 5 s,
and closes that connection 5 s after its last use. No format changes.
