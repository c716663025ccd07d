# annals-1: a member with little free space never finishes a state sync

**Found by** a model, by reading, and on real processes as the tester "annals".

**Symptom.** A member with a disk of 512 MiB was killed once during its sync. It then stayed in `disk_full`, although the disk had space for the new checkpoint.

**Cause.** A sync gave up the old checkpoint only after it had fetched 96 MiB, counted from its last start. With less free space, no attempt got there.

**Fix.** It also gives it up once less than 64 MiB are available, which the buffered chunks, the log and the local merges need. Measuring that only at the start
[did not suffice](steward-2-concurrent-syncs-fill-shared-disk.md).

**Test.** `sync_finishes_on_a_disk_without_space_for_both_checkpoints` in `ssc-store` fails without it. The script of the tester failed before, and passed in 5 of 6 runs.
In the other, the directory never grew by the 80 MiB at which it kills the member. By the code, that happens with less than 144 MiB available.

**Cost.** With less than 160 MiB available, a member gives up its old checkpoint earlier, and below 64 MiB as soon as it has the manifest of a certified one.

**Limit.** A quota does not show in the available space. On a disk with space, each restart still allows another 96 MiB beside the old checkpoint.
