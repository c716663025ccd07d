# encore-2: a repeated `ssc cluster recover` denies a loss if a survivor has started in between

**Status.** Open. No fix was attempted.

**Found by** a model, as the tester "encore". It is not a regression: the fix of
[sequel-2](bug-sequel-2-repeated-recovery-denies-loss.md) misses this case.

**Symptom.** Three of four disks are lost, and the survivor, which lacks an acknowledged update, is down. A restart with
`--accept-loss-after-height 0` is interrupted after it has forced one member. The operator starts the survivor and repeats the command.
It counts two survivors, prints "Nothing is lost" and needs only `--confirm` (O25 to O27). The update is lost, which the first command had accepted.

**Cause.** By reading: `get_uncertified_rejoin_height` in `block_log.rs` takes any certified block above the height of the forced rejoin as the end
of the restart. The forced member fetches such blocks from the survivor, although they were certified before the disks were lost.

**Workaround.** Start every member whose disk is intact before the first restart, and rely on the first assessment.

**Test.** `known-bugs/repro/forced_member_counts_as_survivor.py` is an expected failure.
