# ferrule-4: In an outage, a queued GET gets no response head for minutes

**Found by** a model, as the tester "ferrule". It was a regression of an [unreleased fix](lead-repeated-query-cuts-a-small-body.md).

**Symptom.** Of 1,500 GETs, over 500 had no head 40 s after the loss of the quorum.

**Cause.** The query for a head waited in the queue of chunks, whose timeout starts only with its turn.

**Fix.** It waits for one timeout of the gateway, and then got status 503. Since [tang-3](tang-3-revalidations-get-503.md), it gets the head of its first query.

**Test.** `query_for_a_head_waits_for_its_turn_only_until_the_timeout`. A mock group refuses its first query, and it waits until the second is queued. It fails without the timeout, with half of it, and if the query is never queued.

**Cost.** That also holds if chunks of other responses keep the queue busy for that long.
