# query-shares: long queries at a few services get the queries of a neighbour refused (partly fixed)

**Found by** a model, while it fixed [plumb-1](plumb-1-block-slowdown-refuses-queries.md).

**Symptom.** Beside long queries at five services, all 18 queries of a neighbour, of about a million fuel each, were refused as overloaded.

**Cause.** The budget of a block holds four queries of `max_query_fuel`, and the second pass runs them in order. So the first four services could use it up.

**Fix.** A third pass divides a further quarter of `max_block_fuel` equally among the services that the second has refused for lack of the block's budget. It limits each query to that share, and ends a
service's turn at its first query that exceeds it. The first two passes are unchanged, so no query is refused that the same block answered before, and a block without a refusal does no further work.

**Tests.** `long_queries_of_five_services_displace_no_query_of_a_neighbour` was the expected failure. `floods_of_queries_displace_no_query_within_the_share_of_its_service` floods up to 13 services with
random queries, and compares replicas with other threads, caches and disks. It fails without the pass, and if a worker's result of the second pass is used in the third.

**Cost.** A block that refuses queries runs up to a quarter of its budget longer, and half if each share ends with a query that exceeds it. That work is wasted on queries that need more than the share.

## Measurements

One member, default limits, closed loops of signed queries through a gateway. A neighbour repeats a query of 1.3 million fuel, and a small update. Three alternating runs of 5 s, at a load average of about 90 on 32 cores.
Each cell has the result before, and then after the fix.

| Flooded services, clients, fuel | Neighbour's queries refused | Flood's replies per run | Neighbour's median update, ms |
|---|---|---|---|
| 1, 200, 0.7 million | 0 of 79; 0 of 86 | 4,597 to 9,742; 6,706 to 8,081 | 139 to 165; 125 to 129 |
| 5, 10, 24 million | 0 of 93; 0 of 84 | 243 to 310; 193 to 312 | 128 to 176; 133 to 236 |
| 8, 16, 24 million | 24 of 60; 0 of 58 | 222 to 310; 193 to 262 | 225 to 239; 208 to 406 |
| 16, 32, 24 million | 11 of 34; 0 of 33 | 201 to 293; 253 to 282 | 367 to 465; 439 to 469 |
| 16, 64, 5 million | 7 of 42; 0 of 48 | 814 to 990; 744 to 976 | 294 to 383; 261 to 368 |
| 40, 80, 24 million | 64 of 70; 1 of 13 | 216 to 317; 260 to 286 | 40 to 977, with refused updates; 1,114 to 1,541 |

## Options

| Option | Result |
|---|---|
| Shares only for services whose usage in the block is below the share, which raises it for the others | Built. Beside 12 flooded services, a neighbour with six queries per block got none answered, because their first pass had used more than the share |
| The same with half of the budget | Built. Beside 40 services, 0 of 16 queries were refused instead of 38 of 56, but the neighbour's updates took 663 to 1,329 ms instead of 520 to 808 ms without a third pass |
| Ordering the second pass by the recent usage of each service | Not built. A replay skips public queries, so their usage cannot enter the state |
| Rotating the order by the height | Not built. A neighbour of n such services would be served in about 4 of n blocks |

## What stays open

A service keeps only a quarter of an equal share, and none once 32 services are left after the second pass. Only a run to its limit shows that a query needs more, so a share of s for each of n services can waste n × s.
A whole equal share would thus double the query time of a flooded block. `long_queries_of_twelve_services_displace_no_query_within_an_equal_share` is the expected failure.
