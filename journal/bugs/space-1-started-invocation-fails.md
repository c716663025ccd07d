# space-1: a started invocation fails on full disks

**Found by** a model, as the rest of [space-1](space-1-local-calls-to-paused-services.md).

**Symptom.** Once the allowance was used up, the transaction after an await failed with `StorageFull`, although it may be a refund.

**Cause.** The allowance is finite, and the only alternative to a write was a failure.

**Fix.** If the invocation and the transaction each store at most 64 KiB, the transaction is discarded and repeated after 1 to 60 s, like one after a draw. [An earlier assessment](space-1-reply-is-lost-after-its-commit.md) rejected that for all
invocations, because their untaken responses can fill the disks. The bound excludes those.

**Test.** `small_steps_of_started_invocations_wait_for_disk_space` starts 300 invocations with random steps, fills the disks, and frees them again.

**Cost.** One more comparison with the disk level per resumption, and on full disks a copy of its slots. A waiting invocation keeps its space, and delays an upgrade that drains it, until data is deleted or the disks grow.

The tester "trowel" found that about 70 waiting invocations kept their service from moving away (trowel-5). A handoff may now use half of the allowance of the streams, which is 1/128 of the capacity. A larger one still needs space.
The test is `service_leaves_full_disks_with_its_waiting_invocations`.
