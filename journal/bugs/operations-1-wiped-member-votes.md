# operations-1: a wiped member with an old key file voted without a rejoin

**Found by** a model, as the tester "operations".

**Symptom.** A key backup was taken after a cancelled replacement, and the key was rotated later. Started on an empty disk with that
backup, the member counted as a survivor. `ssc cluster recover` printed "Nothing is lost", and lost 20 of 20 acknowledged updates.

**Cause.** Every safety record of an earlier epoch became a fresh one, even a recovering one. The secret of the cancelled attempt was
also reused, so the member derived its share and bypassed the share recovery, which would have set the flag again.

**Fix.** A replica starts an epoch without a rejoin only if its log proves that it has signed nothing there. `restore_safety_record`
decides that, and every other case is recovering.

- The flag survives a handover. A missing record always sets it, and a new member clears it before it draws its secret.
- The share reaches the key file only after the record of its epoch is durable. A share beside an older record therefore shows an old
  disk. With one write, that state could also follow a power loss, and treating it as a loss could have halted a whole group.
- Each attempt of a key generation has its own secret. Erasing the secret at a cancellation was rejected, because a replica that replays
  its log also sees a state without an attempt.

**Tests.** `a_lost_disk_recovers_after_any_two_key_files` and `a_disk_from_an_earlier_epoch_recovers_without_a_proof_from_a_peer` in
`ssc-replica`, and the simulator's recovery seeds. `a_new_epoch_is_recovering_unless_an_intact_record_precedes_its_share` replaces a test
that asserted the faulty rule. The model check has each pair of an old record and a key file, and forks the log without any one of these rules.

**Cost.** A handover takes one more log sync and one more write of the key file. `pending_secret` has the optional field `start_height`.

**Failed attempts.** The simulator's checks were per epoch, and missed the planted fault until a check required a rejoin after each wipe.
Its new fault first counted a member that had also lost its secret as healthy after one rejoin; that member rightly recovers again.
