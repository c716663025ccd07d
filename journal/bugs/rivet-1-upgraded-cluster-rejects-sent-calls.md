# rivet-1, rivet-2, rivet-3: a restored cluster still reports sent charges as not sent

**Found by** a model, as the tester "rivet", in the fix of [courier-3](courier-3-restored-call-rejected.md).

**Symptom.** A payout that the old cluster had sent got `Rejected` in the restored one:

| ID | Trigger | Cause |
|---|---|---|
| rivet-1 | Version 4 had created the first cluster | The lineage depended on `protocol_version`, which no upgrade changes |
| rivet-2 | The second run of a recurring timer | The timer took the new lineage after one run, although the old cluster had later runs too |
| rivet-3 | Version 4 had restored the backup | A cluster without a lineage counted all its work as new |

**Fix.** `Lineage::is_new_work` alone decides, and an unknown lineage is not new. The lineage starts once all groups have version 5. A timer never gains it, and loses it if older work sets it again.

**Tests.** `only_work_that_has_begun_after_the_backup_gets_a_rejection` now has each history of versions. Its assertion for a later occurrence expected the bug, and is reversed.
`schedule_that_work_of_the_backup_has_set_again_gets_no_rejection` covers a case that reading found.

The tester "mallet" found two more cases:

- **mallet-2.** A call that version 4 had accepted in the restored cluster was rejected after the upgrade, because it had that cluster's ID. New work of a restored cluster now stores the complement of the ID. The test is
  `call_that_version_4_has_stored_is_rejected_only_if_the_cluster_is_not_restored`.
- **mallet-4.** Old work that set an equal timer left its new lineage. That now counts as a change. A later update that sets *another* schedule was [fixed later](mallet-4-replaced-timer-rejects-sent-call.md).

**Cost.** A recurring timer of a backup gets `Failed` for unsent calls too, until the service cancels it, and sets it again in a later transaction.

**Limit.** A restored group that still runs version 4 has courier-3 itself. That has no expected failure. The faulty code is in the released binary of version 4, which no
in-process test can run. A script would need two clusters, a worker and a backup on real processes, each with a timeout, and no change of this repository could make it pass.
`only_work_that_has_begun_after_the_backup_gets_a_rejection` covers the upgraded groups of such a cluster.
