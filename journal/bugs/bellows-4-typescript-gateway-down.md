# bellows-4, bellows-7: TypeScript while a gateway is down

**Found by** a model, as the tester "bellows".

**Symptom.** On a slow link, a subscriber never got its backlog if its second gateway was down (bellows-4). Without a gateway, `prepareUpdate` took 14
s (bellows-7).

**Cause.** The attempt timeout grew only if it had interrupted a body from every gateway. The probe for the route was retried until the deadline of
its step.

**Fix.** A gateway is down if no response arrives, or one with status 502. It does not count as evidence of a fast link, and only the gateways with an
interrupted body get more time. `prepareUpdate` gives up a request once each gateway has been down.

**Test.** `a slow body gets more time beside a gateway that is down, but not beside one that responds` and `prepareUpdate does not retry a gateway
that is down`.

**Cost.** A faulty gateway that sends slowly gets the longer timeout if all others were down in that round. A gateway that keeps answering 503 still
prevents the growth. Offline, `prepareUpdate` may sign for a retired group, for which `submit` then returns `moved`.
