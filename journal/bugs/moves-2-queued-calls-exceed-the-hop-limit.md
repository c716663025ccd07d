# moves-2: queued calls are rejected after 65 moves of their callee

**Found by** a model, as the tester "moves".

**Symptom.** Five calls waited at a paused service. After 66 moves they ended as `NoSuchService`, with a message that blamed a rollback.

**Cause.** The limit of 64 hops ends calls that travel in a cycle of routes. Each handoff added a hop to the queued calls, and nothing reset the count.

**Fix.** The count covers only the hops since a call left its caller or a queue of its callee. A call in a cycle reaches no queue, so the limit still ends it.

**Test.** `queued_calls_survive_more_moves_than_the_hop_limit` in `ssc-execution`; no call ran before the fix.

**Cost.** None. The response still returns through one relay per move. No attempt failed.
