# ci-16: the tests missed three planted faults

**Found by** a model, in a run of all 72 patches of `scripts/plant-faults`.

**Cause.** Random workloads had reached those cases by chance, and other fixes changed their schedules. The script also reversed each patch without context,
which put a deleted line back at an outdated position, so that the next build failed. It now restores the source by a checkout.

| Fault | State |
|---|---|
| `adoption-with-stale-counters` | `counters_that_the_turn_of_another_service_changes_are_read_again` aims at the case, and fails with the fault |
| `no-checkpoint-retry` | Its patch now names an existing test of the replica, which fails with the fault |
| `fence-before-announcements` | `added_group_refreshes_its_routes_once_a_delayed_announcement_arrives` delays one announcement, and fails with the fault |
