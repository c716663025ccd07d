# operations-9: A joining member that holds lost blocks never archives them, so the replacement hangs

**Status.** Open. No fix has been tried. [joining_member_after_rollback.py](../known-bugs/operations/joining_member_after_rollback.py) is expected to fail.

**Found by** a model, as the tester "operations". This is its report; the cause comes from reading the code of that time.

- Kind: hang (needs more than f lost disks). Promises: C24, O19.
- Steps (group of 4): a replacement of 0.2 is pending and its new member follows the group. 0.0, 0.1 and 0.2 lose their disks; `recover --accept-loss-after-height` restarts from the lagging 0.3. Repeat `ssc node replace`.
- Expected: the joining member moves its files to `abandoned-1/` and joins, or stops with an error.
- Got: it logs "the blocks do not lead from height 31 to the certified block" and reconnects without end; `replace` exits with 6 after 75 s. The group keeps serving.
- Runs: 3 of 3. Control (joining member wiped): 2 of 2 pass.
- Cause: members do not check the history tip of a joining member (crates/ssc-replica/src/replica/peers.rs:15), and only the higher side can detect a fork (forks.rs).
