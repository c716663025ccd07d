# ci-15: a busy group merged no garbage although its disks were exhausted

**Found by** a model, in seed 5 of `random_workloads_fit_small_disks_and_lose_no_call`, after an unrelated fix had changed its schedule.

**Symptom.** The files grew to 26.4 MB, beyond the bound of 25 MiB, while a source copied declined calls.

**Cause.** Those copies are never refused, and only wait for merges. A busy group started no merge below 25% of garbage, and without a merge nothing waits.

**Fix.** While the files exceed what the disks hold, the threshold is that of an idle group, 6%.

**Test.** That seed, with its bound unchanged.

**Cost.** Such a group rewrites its tables up to four times as often. No encoding changed, and no attempt failed.
