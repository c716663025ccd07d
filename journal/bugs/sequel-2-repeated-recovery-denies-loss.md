# sequel-2: a repeated lossy `ssc cluster recover` prints "Nothing is lost"

**Found by.** The tester "sequel", with `repeated_recovery_denies_loss.py`. Version 2 has it too.

**Symptom.** Three of four disks are lost, and the command is interrupted after it has forced one member. Its repetition
counts two survivors and denies the loss of an acknowledged update (O25 to O27).

**Cause.** A forced member has the phase of a survivor, and nothing recorded the forced rejoin.

**Fix.** The replica logs `Record::ForcedRejoin` before the safety record that ends its recovery, and reports it as
`forced_rejoins` until it holds a later certified block. The command counts such a member for the quorum, but not as a survivor.

**Test.** `a_repeated_restart_does_not_count_a_forced_member_as_a_survivor`, which also restarts the forced member.

**Cost.** One appended variant of the log record, and one request to each survivor. The JSON report has the field `forced`.
