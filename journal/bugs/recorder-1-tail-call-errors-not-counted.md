# The error of a tail call leaves no trace (recorder-1, recorder-2)

Found by the model tester "recorder".

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| recorder-1 | A caller dropped its call, the forwarder's tail call was rejected, and no count or log showed it | The error is nested in a reply, and only a leading `Err` was recognized | The service that discards a reply follows its chain of tail calls to the end |
| recorder-2 | A refused tail call in a one-way call was no discarded refusal | The SDK puts the refusal into a reply, and cannot know that nobody receives that | The group counts it when such a transaction commits |

Both read the form `(V, Result<..>)` of the reply, as a leading `Err` is read. A mark would need a new stream message, and would exclude deployed modules.

**Tests.** `error_at_the_end_of_a_chain_is_reported_where_its_reply_is_dropped` and `refused_tail_call_is_a_discarded_refusal_if_no_caller_can_receive_it`. Both failed
without the fixes.

**Cost.** The group skips the first element of each discarded reply that is a pair. A pair that ends with an `Err` counts also if it is no `TailCall`.
