# relay-4: After a restart of a gateway, most subscribers never catch up

**Found by** a model, as the tester "relay".

**Symptom.** 10,000 event streams of a service with 200 events/s resumed after an outage of 10 s. After 60 s, 7,000 still lagged, and their lag grew.

**Cause.** Each stream read its own backlog with a certified read. The group served fewer events than all of them needed, and shared them evenly.

**Fix.** Anonymous subscribers of one client with equal requests share one request, its grant and its lease. They join only a request that is not sent yet, so the
outcome is one that their own request could have had, and revocations and purges need no further rule. A cache of backlogs would have needed those.

**Test.** `only_equal_anonymous_subscribers_share_a_request_and_none_that_is_already_sent`.

**Cost.** A request waits up to 100 ms for an equal one that is already sent.

**Limit.** Relayed subscriptions have their own nonces, so each still costs a read per backlog.
