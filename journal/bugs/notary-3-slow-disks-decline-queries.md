# notary-3: a group on slow disks commits blocks and answers no query

**Found by** a model, as the tester "notary".

**Symptom.** While each `fdatasync` took 1 s, `ssc query` exited with 6 after 30 s, although the group certified blocks. Version 2 has the bug.

**Cause.** A block took 2 s, and a replica declined its requests after a fixed 1.8 s without a block. Each retry of a query needs a new block, and ended the same way.

**Fix.** The stall timeout is at least six times the faster of the replica's last two log writes. The times of blocks would be no measure, because each outage
would delay the detection of the next.

**Test.** `slow_disks` in `ssc-replica`. With processes and syncs of 1 s, 1.5 s and 3 s, a query took 4 s, 6 s and 9 s once the view timeout had grown.
The first query took 12 s and 23 s, and at 3 s the first two requests timed out.

**Cost.** A replica whose log writes take over 300 ms reports a silent loss of the quorum later. No attempt failed.

**Not covered.** Blocks that always take over 1.8 s for another reason, such as round trips of a second. That was not tested.
