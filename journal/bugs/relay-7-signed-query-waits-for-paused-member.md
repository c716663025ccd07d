# relay-7: A signed query through a gateway waits for a paused member

**Found by** a model, as the tester "relay".

**Symptom.** Such a query took the whole pause of 3 s, instead of about 300 ms.

**Cause.** Since [connectors-7](connectors-7-signed-query-always-replayed.md), the `Replayed` of a copy was ignored while any attempt was open.

**Fix.** An open attempt counts only if a byte has arrived from its member within the timeout for a silent member. A slow link keeps delivering bytes, and a
paused member does not. The TypeScript client then signs a new query.

**Test.** `replayed_copy_ends_a_relayed_read_whose_first_member_is_silent`. The test of connectors-7 modelled its slow link as a member that is silent
for 3 s, which is the pause of this bug. Its member now sends bytes during those 3 s; its assertions are unchanged.

**Cost.** A plain HTTP client that relays a signed query gets `Replayed` sooner, and must sign again.
