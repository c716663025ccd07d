# Concurrent fan-outs stalled the stream from another group

**Found by** the model tester "anvil", in the unreleased fix of [pressure-2](pressure-2-uncharged-invocation-loads.md).

**Symptom.** With 24 fan-outs of 15,000 calls, a stream delivered about 20 responses per second, and the calls of a neighbour timed out.

**Cause.** At its budget of loaded slots, a block ended each slice after its first message. A puller takes that for a lost batch, and sends the rest after 1 s or more.
The tests missed it, because their harness offers the rest in the next block.

**Options.** None but the last was built.

| Option | Why not, or why |
|---|---|
| Let the puller send the rest at once | The stream would still advance by one message of 16 KiB per round of consensus, with all neighbours behind it, and each message would load the same invocations again |
| Store the responses beyond the budget | It bounds the block too. But moves, exports and stream repairs would all have to know them |
| Induct everything, and load each invocation once | Chosen. It deletes the cut, which never bounded the first message anyway |

**Fix.** No budget of work ends a slice. Beyond the free slots, the responses to large invocations of all slices of a block are delivered by invocation. A message of a move, a window or a route page
first delivers those before it. The loads stay charged, and the [table](census-3-responses-load-all-invocations.md) bounds their memory.

**Test.** `block_inducts_all_messages_of_alternating_responses_and_loads_each_invocation_once` fails without the fix. It replaces the test that required the cut.

**Cost.** A backlog of responses to hundreds of large invocations took one long block, as in version 4, until the [second fix](pressure-2-uncharged-invocation-loads.md) removed those loads.
