# Review of version 3

A model that wrote none of these changes compared each edited fault test with its earlier version. Everything here is model-reviewed only.

| Test | Verdict |
|---|---|
| `fence_model` | Stricter. A caller may now move while its hold waits, two more rules are removed in turn, and the bounds are the same |
| `refused_devices::generated` | As strict. A refused device must still get no outcome. The new exemption for admitted devices applies only to the new deny lists with flags, and 64 seeds instead of 16 outweigh the new kinds of method |
| `stored_update_is_invalid_in_a_restored_cluster_only_if_it_is_signed_for_it` | As strict. Its predecessor signed for the new cluster, which no update from before a restore is. That case still requires `Unknown`, now with a foreign signature |
| `default_beside_a_validated_field_is_added_but_not_removed_without_a_scan` | Stricter for refusals, and it has lost one acceptance: a stricter validation for which the SDK has no sample, during a suspension. That upgrade is now refused, with a cause that wrongly names a removed default and rightly advises a pause. It cannot be told from the two new cases. `stricter_validation_is_accepted_if_a_stored_instance_proves_the_default` covers the acceptance that remains |
| `an_unreadable_sector_changes_nothing_by_default` | As strict: the two pages that it omits hold no record, and another test requires an intact log for them. It accepted any error, and now requires the one on which the node asks its peers |
| `repeated_repair_between_two_groups_signs_nothing_until_both_have_applied_the_first` | It was weaker: no step had a group that answers and has yet to apply the repair, which is the case of lead-24. It has one again, and fails if a second repair is signed there |
| `DiskCase::CallBacklog` of the simulator | Alone it is weaker, because it waits for a deferral instead of a refusal. `DiskCase::FullSender` requires the refusal, so the two are as strict. The size of its disk is an [open lead](leads.md) |
| The small-disk test of [ci-10](bugs/ci-10-small-disk-stays-full.md) | As strict as the cause allows. It adds only the 16 MiB of the four prepared segments, and still requires all replicas to resume by themselves with their data |
| The test of [ci-9](bugs/ci-9-unacknowledged-response-before-outage.md) | It was weaker. The wait for idle streams is removed, and a longer acknowledgement timeout prevents the refusal instead |
| The load of [ci-11](bugs/ci-11-refused-transfers-are-counted.md) | As strict. It runs on the old binaries only. The balances must still be exact, so a transfer with an `Err` must have had no effect |
| The test of [ci-12](bugs/ci-12-stale-gauge.md) | As strict. It waits for the same values |
| The simulator's checks of [ci-14](bugs/ci-14-false-alarms-of-new-seeds.md) | As strict for honest replicas, and for the updates that start at the correction. A whole move now has 120 s instead of 30 s, but a stall of 30 s still fails |

## The model check

It has each pair of an old record and a key file (M4), the secret per attempt, a repeated initialization that a restarted peer exposes (j35), and a late proof (j34).
Removing any of these rules forks the log. With them, each fault leads to the recovering record, so the search has no further states.

The rules are restated in the model, and the tests of `ssc-consensus` and `ssc-replica` tie them to the code. Three cases have more than f faults beside the Byzantine
member, so the model cannot express them: new votes before a proof arrives, the end of a recovery after f other rejoins (R4), and a forced rejoin (R5).

## Later edits

Models that had not written these edits read them, and ran nothing.

| Test | Verdict |
|---|---|
| The three tests that this review changed | As strict. `repeated_repair_between…` now also checks the exit code and the pending group of the command that waits |
| `last_of_many_opaque_timers_is_decoded` | Stricter |
| `arguments_beyond_the_fuel…` | The same assertions, but only for a request that expires, because others now scan all timers |
| The tests that deployed one module twice ([evolve-2](bugs/evolve-2-repeated-deploy-repeats-migration.md)) | They now force that or use another module. `ssc-test` is slightly weaker: it tests a failing `post_upgrade` only when forced |
| `startProxy` of the TypeScript tests | It was weaker, because `/v1/routes` bypassed its faults. That route now has a test with four faults |
| `refused_devices::generated` | As strict for refused devices and for the earlier kinds of method, which it now samples half as often. Its two tests of freed keys skip most methods that refuse the account key, and allow a withheld outcome after a deposit |
| `fetchServiceId` in the audit ([detour-4](bugs/detour-4-audit-fails-on-restored-cluster.md)) | As strict for the events: the start index and the checker are unchanged, and an error of the extra subscription fails the run. The audit no longer resumes by index alone |
| The guard for seed 75 of the growth ([ci-14](bugs/ci-14-false-alarms-of-new-seeds.md)) | As strict. It follows the random draw, so other seeds run as before, and it skips only a cluster with one permanent service |
