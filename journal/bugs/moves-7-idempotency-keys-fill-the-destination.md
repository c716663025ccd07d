# moves-7: the idempotency keys of a move fill its destination

**Found by** a model, as the tester "moves".

**Symptom.** A service with 600 MB of keys moved to disks of 512 MiB, and halted that group.

**Cause.** The checks of the offer and of each page counted only the storage.

**Fix.** Both count the keys, the offer twice, because they are rewritten when their retention resumes. A destination that has refused a batch stops storing it once no handoff can follow. A handoff needs space in its source, and its destination reserves space for it first. See [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check).

**Test.** `move_fails_if_its_idempotency_keys_exceed_the_disks_of_the_destination` and `handoff_waits_for_space_in_the_destination_and_needs_space_in_the_source` in `ssc-execution`.

**Cost.** A move needs twice the size of its keys in free space. A handoff above 256 KiB takes one more round trip, during which the service still runs.
