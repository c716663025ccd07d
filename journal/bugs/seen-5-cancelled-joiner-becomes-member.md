# seen-5: a cancellation that came after the handover exited with 0

**Found by** a model, as the tester "repro".

**Symptom.** `ssc registry cancel-replacement` and `ssc node replace` both exited with 0, and the joining member became a member.

**Cause.** The command waited for the version, and did not check the epoch.

**Fix.** A cancellation, also a submitted proposal, waits until its own group has applied it, and exits with 1 if that group has left the
epoch. Without a pending replacement the command says so; see [replicas-3](replicas-3-cancellation-after-handover.md).

**Test.** `a_cancellation_after_the_handover_fails_and_the_new_member_runs` in `ssc-cli` failed before.

**Cost.** A cancellation for a group that is down waits until its timeout, and exits with 6.
