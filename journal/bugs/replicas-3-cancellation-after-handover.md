# replicas-3: a cancellation that started after the handover exited with 0

**Found by** a model, as the tester "replicas".

**Symptom.** A rotation timed out and finished later. `ssc registry cancel-replacement` then exited with 0.

**Cause.** Without a pending replacement, the command assumed that it repeated an earlier cancellation.

**Fix.** It assumes that only if the history has a cancellation for the current epoch, or the epoch is 0. Otherwise it is too late.

**Test.** `a_cancellation_after_the_handover_fails_and_the_new_member_runs` in `ssc-cli` fails without the fix.
`a_cancellation_in_a_later_epoch_can_be_repeated` covers the repetition.

**Cost.** A precautionary cancellation exits with 1 however long ago the last handover was.
