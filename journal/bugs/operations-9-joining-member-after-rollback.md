# operations-9: a joining member that held lost blocks never archived them

**Found by** a model, as the tester "operations".

**Symptom.** A joining member held blocks that `ssc cluster recover` had given up. It reconnected without end, and the replacement never
finished.

**Cause.** Members did not check the tip of a joining member, it took no part in a deferral, and the certificates that it got later were not
compared.

**Fix.** A joining member follows the same rules as a member, and a forwarded certificate counts as a new tip of its sender; see
[repro-1](repro-1-lagging-member-relays-lost-history.md). It counts neither as a witness nor towards the 2f + 1 reports.

**Test.** `a_joining_member_abandons_its_lost_blocks` in `ssc-replica` failed before.

**Cost.** One message delay on each connection of a joining member.
