# connectors-17: Subscribers that catch up on one service keep new subscribers of the group's other services out

**Found by** a model, as the tester "connectors".

**Symptom.** While 1,000 subscribers read the backlog of one service, subscriptions to a quiet one got 503.

**Cause.** All grants of a block shared one budget, also empty ones. All server-sent events shared one flow of the gateway.

**Fix.** A grant with at most 16 events counts against the part of its own service, as a query does. Server-sent events use the flow of their address.

**Test.** `backlogs_of_one_service_do_not_displace_the_subscribers_of_another` in `ssc-execution`.

**Cost.** It changes the execution rules. Long backlogs still compete with those of other services. No attempt failed.
