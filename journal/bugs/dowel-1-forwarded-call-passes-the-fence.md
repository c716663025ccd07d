# dowel-1: a call to an earlier host passes the call fence

**Found by** a model, as the tester "dowel".

**Symptom.** A call was in the stream of a stopped group while its callee moved and then swapped two parameters. It ran with amount 3 and fee 100.

**Cause.** The [fence](../earlier-types.md) covered only the direct stream of each peer. The previous host confirmed it at once, and forwarded the call later.

**Fix.** A forwarded call does not name its first group, but the settlement of the move already proves that no call is left on an earlier path or in a hold. Until the
moves before a fence are settled, it also rejects forwarded calls, and those of the groups that have not confirmed the move. The names do not move on meanwhile, because
the first host would then forward past the group that has the fence.

The held calls of a moved *caller* passed it too. Their group now delays its confirmation until it has sent them, and the callee's own group rejects them at the upgrade.

**Test.** `held_call_of_a_moved_caller_is_rejected_if_it_was_sent_before_its_parameters_were_reordered` and
`call_to_an_earlier_host_is_rejected_if_it_was_sent_before_its_parameters_were_reordered`, which failed without the fix.

**Cost.** After a move and such an upgrade, a further move of that batch waits for an unavailable group. A hold of moved callers also delays the
confirmation of a smaller window. No format changes.

**What remains:** a held call of a moved caller is not fenced if the callee also moves before the hold ends, which is an expected failure, or (not run) if its group runs version 4.
