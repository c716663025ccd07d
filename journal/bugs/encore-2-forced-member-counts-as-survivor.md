# encore-2: a repeated `ssc cluster recover` denies a loss if a survivor has started in between

**Status.** Fixed.

**Found by** a model, as the tester "encore". It is not a regression: the fix of
[sequel-2](sequel-2-repeated-recovery-denies-loss.md) misses this case.

**Symptom.** Three of four disks are lost, and the survivor, which lacks an acknowledged update, is down. A restart with
`--accept-loss-after-height 0` is interrupted after it has forced one member. The operator starts the survivor and repeats the command.
It counts two survivors, prints "Nothing is lost" and needs only `--confirm` (O25 to O27). The update is lost, which the first command had accepted.

**Cause.** By reading: `get_uncertified_rejoin_height` in `block_log.rs` takes any certified block above the height of the forced rejoin as the end
of the restart. The forced member fetches such blocks from the survivor, although they were certified before the disks were lost.

**Fix.** A member stays forced until a certified block has its rejoin with a nonce that it drew after the force. Consensus owns that flag, and the log
records its start and its end. The command reads it with `GetRecoveryStatus` instead of from the name of a monitoring queue, and does so before it
counts a quorum of survivors. It ends only once no member is forced.

**Rejected.** A comparison of views or heights fails, because a late survivor can hold higher ones from before the loss. For the same reason, a new epoch keeps the flag.

**Tests.** `a_forced_member_that_fetches_old_blocks_from_a_late_survivor_stays_forced`. `a_forced_rejoin_with_f_plus_one_survivors_keeps_every_certified_block`
checks for 100 seeds that the flag is cleared.

**Cost.** The rejoin ends one more view.

**Review.** [Model-reviewed](../review-time-and-recovery.md), with runs on real processes.
