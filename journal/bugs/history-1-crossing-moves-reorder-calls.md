# history-1: crossing moves reorder the calls between two services

**Found by** a model, as the tester "history".

**Symptom.** A callee moved from group 0 to 1, its caller from 1 to 0, and a third service from 1 to 0. The calls ran in the order 3, 0, 4, 1, 5, 2.

**Cause.** A fence must wait wherever the calls before it wait. The caller had made its calls in group 1, whose `Arrival` hold keeps all calls
except those from group 0. The fence of the moved caller came from group 0, so it passed them. The third service only widened the window:
its redirect covered the callee, and the resulting `Refresh` hold delayed the end of the `Arrival` hold.

**Fix.** In the previous host of its callers, a fence counts as coming from that host, like the calls that it follows.

Writing the model exposed a second assumption that nothing enforced: a destination must not refresh the route of names between their
offer and their handoff. The fence would return behind the handoff and wait in its own hold for ever. A stale offer of an earlier host could start such a refresh.
`refresh_routes` now skips offered names. This case was shown only in the model.

**Tests,** in `ssc-execution`:

- `caller_that_crosses_its_callee_waits_for_its_held_calls` ran a later call first before the fix.
- `moves::fence_model` searches all states of three groups, in which the caller and the callee move singly or together. Any group may refresh
  its route at any time, which covers the redirects of any third service. Without the first rule it finds the reordering, and without the second the deadlock.
  With both it finds nothing within these bounds, which `SSC_FENCE_MODEL_BOUNDS=CALLS,MOVES` sets:

| Calls | Moves | States |
|---|---|---|
| 2 | 3 | 410,240 |
| 3 | 3 | 1,019,062 |
| 2 | 4 | 861,212 |

**Cost.** The new calls of a moved caller also wait for the arrival of a callee in its previous group. No encoding changed.

**What failed.** Random schedules of overlapping moves did not hit the window in two variants of 120 rounds each. One remains as
`overlapping_moves_of_caller_callee_and_a_third_service_keep_the_order`.
