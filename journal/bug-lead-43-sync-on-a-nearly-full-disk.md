# lead-43: a member with little free space never finishes a state sync

**Found by** a model, by reading. It is reproduced in `ssc-store` only.

**Symptom.** The sync failed with a full disk, although the disk had space for the new checkpoint.

**Cause.** A sync gave up the old checkpoint only after it had fetched 96 MiB, counted from its last start. With less free space, no attempt got there.

**Fix.** At each start, that threshold is at most half of the available space beyond the buffer of the sync.

**Test.** `sync_finishes_on_a_disk_without_space_for_both_checkpoints` in `ssc-store` fails without it.

**Cost.** With less than 224 MiB available, a member gives up its old checkpoint earlier, and below 32 MiB as soon as it has the manifest of a certified one.

**Limit.** A quota does not show in the available space.
