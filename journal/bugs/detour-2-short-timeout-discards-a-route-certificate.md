# detour-2: With a short timeout, a second silent group makes a client discard a route certificate

**Found by** a model, as the tester "detour".

**Symptom.** A service has moved from group 0 to 1, and groups 0 and 2 have no quorum. With a timeout of 5 s, an update went to group 0, and its outcome was unknown.

**Cause.** The check of a route has a quarter of the timeout for all hops. Each hop waited 250 ms for its group, and 1 s for newer pages from silent groups, whatever the timeout.

**Fix.** Each of the two delays is at most 1/32 of the timeout, so the check has time for three hops through silent groups.

**Tests.** `silent_unrelated_group_does_not_discard_a_certified_route_under_a_short_timeout`. `client.test.ts` has a `/v1/routes` that hangs or fails.

**Cost.** With a timeout below 8 s, a client asks the other groups earlier. It may follow an older page if the newer one arrives late. That is safe, because a former host answers `Moved`.

**Second fix.** A chain through four or more silent groups still exceeded the check. Now the quarter of the timeout applies to each hop, so only a hop without a result ends
the check, and each delay is 1/32 of the *remaining* time, so no number of hops exhausts it. `update_follows_a_certified_route_through_eight_silent_groups_under_a_short_timeout` was the expected failure.
The TypeScript client sends no update before its group has answered, so it needs no change.
