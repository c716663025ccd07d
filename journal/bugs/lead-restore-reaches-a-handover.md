# A verified backup can fail to restore with "the cut is a handover block"

**Found by** a model, as the tester "caliper", by reading. It was reproduced in an execution test, and not on real processes.

**Cause.** A restore executes blocks after the cut to reach a checkpoint, which `ssc backup verify` does not. They abandoned a pending upgrade, but
no other handover. A complete key generation waits for the last draw, so they handed over if they ended it, and the restore failed each time.

**Fix.** Those blocks advance no key generation. The restore deletes its records anyway.

**Test.** `blocks_of_a_restore_do_not_hand_over_when_the_last_draw_ends`.

**Cost.** None.
