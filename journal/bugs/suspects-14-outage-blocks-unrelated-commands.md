# suspects-14: a group that is down blocks commands that do not need it

**Found by** a model, as the tester "suspects", from recorded-21.

**Symptom.** (a) While the previous host of a moved service was down, its forced deletion and its upgrade expired without a reason. (b) While any group was down, a moved
service could not move again. (c) A move to small disks failed, and the message did not name that group.

**Cause.** (a) Each such command waited for the queued calls. (b) Only the first destination reserved space for the calls that the silent group may still send.
(c) That group cannot return its window, which the destination must reserve.

**Fix.** (a) A forced deletion runs at once. A record keeps the name from a new service until the calls have arrived, and they are then rejected, so none reaches a successor.
The other commands need those calls, and print at once what they wait for. (b) If a settlement waits only for unavailable groups, the next offer includes its grants. The next host
asks the same groups, so it keeps the reservation long enough. The sum is bounded by the full windows of those groups. If it exceeds a quarter of the destination's disks, the move
still waits, and the command names the group. (c) The refusal names the group.

**After a reordering of parameters,** a service could not move until every group had confirmed its [call fence](dowel-1-forwarded-call-passes-the-fence.md). A fence that waits only for unavailable groups now moves with it, and stays in the
source too. The new host rejects the calls of those groups, and forwarded ones unless they come from the source, which has checked them. A held call that its own group releases to the new host now has no hop, so it does not count as forwarded.
The test is `fence_of_an_unavailable_group_moves_with_its_service_and_rejects_only_the_earlier_calls`.

**Open.** An upgrade or an export must read the queued calls, so it waits while those are in the stream of a group that is down.
(c) still fails; `empty_service_moves_to_small_disks_while_a_third_group_is_stopped` is its expected failure.

**Test.** `forced_deletion_needs_no_previous_host_and_no_arriving_call_reaches_a_successor`, `name_keeps_moving_between_large_disks_while_a_group_with_calls_to_it_is_stopped`
and `third_host_reserves_the_grants_of_an_unsettled_move`. In the random deletions, the creation now waits instead of the deletion.

**Cost.** One new kind of record, which exists only during an arrival. A repeated move reserves up to 1.3 GiB more for each silent group.

## Attempts at (c)

[`experiments/paced-forwarding`](../../experiments/paced-forwarding/README.md) has two designs. In both, the offer counts the silent group only with the window of the destination. A paused service moves to disks of 32 MiB, which are
then filled. The silent group returns with 120 calls of 200 KB to that service. These are counts of the deterministic harness; neither design ran on real processes or in the simulator.

| Design | The move | Calls in the destination | A call of the source to another service there | A move back |
|---|---|---|---|---|
| The product | Fails, and names the group | | | |
| Only reserve less | Finishes | 46 | Refused, because the stream is blocked | Waits for the resumption. With 20 calls, it fails for lack of space |
| Also hold the calls in the source, and forward them within the window | Finishes | 8 | Replied | Waits for the resumption |

In both, every call ran once and in order after the resumption. The first is rejected, because one paused service stops the calls between two groups.

The second passes the 78 tests of `full_disks`, and other services still move beside its hold. But the fence of the silent group ends the hold, and after two missed moves that fence arrives through an earlier host.
The hold then never ends, so the destination still awaited its settlement after 1,000 rounds with all groups serving. Such a service cannot move again, which is worse than a refusal that ends with the outage.

The confirmation of the smaller window could end the hold instead. By reading, the source must then keep that window small for as long as the service is paused, and the destination must reserve a second window. That was not built,
and holds of this kind were not tested with stream repairs, retirements or call fences. Pacing the induction in the source would block the stream of the silent group instead.
