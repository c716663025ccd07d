# One block releases all calls that other groups have sent to arriving services

**Found by** a model, by reading after [burin-1](burin-1-released-calls-exceed-memory.md). Reproduced in `ssc-execution`, and after the fix on real processes.

**Symptom.** The source of a move of slots forwards the fences of the other groups, and fails before that of the destination arrives. Those groups then send to the destination, which holds their calls.
With the default limits, 12 callees and two sending groups, one block released 473 MiB. The windows allow about 1 GiB, and burin-1 needed 2.4 times the size of its calls in memory.

**Cause.** The allowance of held calls refuses only the calls of the holding group. The answer of a fence released all of its callees at once.

**Fix.** The answers of one block release callees in the order of their hashes, up to an eighth of `group_credit_bytes`, which is 128 MiB. The first callee always fits, and `callee_credit_bytes` bounds its calls.
The fence is sent again for the other callees. A fence could already be split and repeated, so this needs no new kind of hold, record or message, and the calls to one callee are still released together.

| Option | Result |
|---|---|
| Repeat the fence for the remaining callees | Chosen |
| Release a part of the calls of one callee | Not built: later calls and fences need a further kind of hold, as in chronicle-3 |
| Stop the induction at a limit | Not built: it stops all calls of that stream during the outage, and two arrivals can each block the fence of the other |
| Reject the calls beyond a limit | Not built: their senders have accepted them |

**Test.** `calls_of_other_groups_to_arriving_services_are_released_in_bounded_parts_and_in_order` has 1/32 of the default credits. Without the fix, one block releases 14.9 MiB instead of at most 4.
With a budget of 0, so that each answer releases one callee, 108 tests of moves and windows passed.

On real processes, a script paused the source and the destination of `ssc cluster shrink` in turn. In ten runs it missed the interval between the fences: either the senders held their calls, or nobody did.
The tester "fathom" reached it with proxies and twice the default `callee_credit_bytes`: for 760 MB of calls, the destination peaked at 535 MiB, against 743 MiB without the fix, in one run each.

**Cost.** Each further part takes one round trip to the previous host, so an outage of that host delays the remainder again. Below 128 MiB of held calls, nothing changes.

**What remains** (read, not run). `restart_refreshes` and `end_refreshes` release a refresh without an answer, and so without this bound. A refresh has the calls of its own group, which the allowance bounds, and those of groups with a stale route to it.
