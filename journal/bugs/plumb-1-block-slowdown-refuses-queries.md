# plumb-1 and plumb-2: the block slowdown gets the queries of a neighbour refused

**Found by** a model, as the tester "plumb". Both were regressions of the unreleased [block slowdown](../block-slowdown.md).

**Symptom.** Beside slow queries at two services, half to two thirds of a neighbour's queries of 1.3 million fuel were refused as overloaded (plumb-1).
After a burst, one slow query every 0.8 s kept the slowdown, and a third to a half of them were refused in a nearly idle group (plumb-2).

**Cause.** The slowdown divided `max_block_fuel`, but not `max_query_fuel`. From a divisor of 4, one query used up the budget of both passes, and from 10, a service's share held one query of the neighbour.
A block counted as full relative to the divided budget, so a load that could not start a slowdown renewed it.

**Fix.** The slowdown is removed. A block again has `max_block_fuel` at any speed.

**Test.** `slow_queries_of_three_services_displace_no_query_of_a_neighbour` applies all costs that the replica measures. With the slowdown, 12 of 18 queries were refused.

**Cost.** Slow queries and many slow services again lengthen blocks, as in version 4 (known-27).

## query-shares: open

Long queries at four services could still use up a block: [query-shares](query-shares-long-queries-displace-neighbour.md).
