# gouge-5: one range removal fails a move to a slower group

**Found by** a model, as the tester "gouge".

**Symptom.** A service removed 300,000 long keys during its copy, and the move failed: "group 1 is over 67108864 bytes behind the writes".

**Cause.** A move mirrors each deletion of the erasure, up to 720 kB per block, and its throttle stopped only tasks. The removal of a member that was deleted during the copy had the same fault.

**Fix.** The erasure, its drain and that removal skip a service while it is paused. The other services keep their turns.

This adds no cycle of waits. A pause ends with a receipt or with its timeout, and the destination sends receipts whatever the source erases. The member whose erasure a copy awaits has mirrored nothing, so it is never paused.
A paused service runs no task, so it adds nothing to a drain that waits.

**Test.** `throttle_of_a_move_bounds_the_mirrored_deletions_and_stops_no_scrub` in `crates/ssc-execution/tests/execution/full_disks/stages.rs`. The stream holds at most 10.6 MB, and 26 MB without either skip.
A scrub that starts after the removal ends. No test reaches the skip in the drain, which needs a scrub that is older than the move.

**Cost.** During a move to a slow group, the erasure shares the throttle with the updates of its service.
