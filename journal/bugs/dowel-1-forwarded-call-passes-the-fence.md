# dowel-1: a call to an earlier host passes the call fence

**Found by** a model, as the tester "dowel".

**Symptom.** A call was in the stream of a stopped group while its callee moved and then swapped two parameters. It ran with amount 3 and fee 100.

**Cause.** The [fence](../earlier-types.md) covered only the direct stream of each peer. The previous host confirmed it at once, and forwarded the call later.

**First fix.** The fence also waited for the settlement of earlier moves, and a group delayed its confirmation while it held calls of a moved caller. Such a call still
passed if its callee moved during the hold, or if its group ran version 4. The tester "flint" found two more defects: an upgrade during the copy of a second move lost its fence
(flint-1), and one held call delayed the fences of all services (flint-2).

**Fix.** The fence is now the settlement request of a move, for one name. A group confirms that only once it has no call to the name in a hold or on an earlier path, and version 4
does so too. The name is not handed off before the last confirmation. That removes the repeated grant and both conditions of the first fix.

A check at the start of the task was not possible: neither a stream message nor a queued call says when it was sent, and version 4 drops a message with an unknown item.

**Test.** `no_call_runs_with_reordered_parameters_beside_random_moves_and_stalls`, `held_call_of_a_moved_caller_is_rejected_if_it_was_sent_before_its_parameters_were_reordered` and
`call_to_an_earlier_host_is_rejected_if_it_was_sent_before_its_parameters_were_reordered`.

**Cost.** After an upgrade that reinterprets a method, a move of that service waits for all groups, also for one that is down. Each such upgrade sends one message to each group.
A group that holds calls to that service for an outage confirms only afterwards, so its other calls to the reinterpreted methods are rejected until then.
