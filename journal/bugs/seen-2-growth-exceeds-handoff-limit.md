# seen-2: Ten services with 10 MB of timers each make every repetition of a growth fail

**Found by** a model, as the tester "repro".

**Symptom.** Ten services with 10 MB of timers each, in one range of slots, failed every repetition of `ssc cluster grow`.

**Cause.** The limit of 64 MiB applies to the handoff of a batch, and only the number of services divided a range into batches.

**Fix.** An offer ends its batch before the service at which timers, invocations and queued calls exceed half of that limit. A batch that outgrows the limit during its copy starts again,
and is then divided. Only a single service above the limit fails a move.

**Test.** `slots_whose_pending_work_exceeds_one_handoff_move_in_several` in `ssc-execution`.

**Cost.** An offer of several services reads their timers and invocations, 64 MiB at most. No attempt failed.
