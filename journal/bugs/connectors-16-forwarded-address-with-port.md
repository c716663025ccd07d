# connectors-16: `X-Forwarded-For` entries with a port share one rate limit

**Found by** a model, as the tester "connectors".

**Symptom.** 35 of 40 users behind such a proxy got status 429.

**Cause.** Only a bare address was parsed.

**Fix.** `parse_hop` also accepts a port and brackets.

**Test.** `forwarded_address_may_have_a_port`.

**Cost.** None.
