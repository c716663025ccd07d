# ci-9: a test of `cluster recover` loses a group before its last acknowledgement

**Found by** a model, in a run of the suite on a loaded machine.

**Symptom.** In `a_group_that_keeps_f_plus_one_disks_restarts_without_a_loss`, the call that should wait in its stream was refused with `GroupUnavailable`.

**Cause.** Group 0 was killed before it had acknowledged a response. After `acknowledgement_timeout_ms`, group 1 correctly refuses new calls to it.

**Fix.** The test raises that timeout, so the kill may still precede the acknowledgement. A first version waited until both streams were idle, which a
second reader found weaker.

**Test.** That test.

**Cost.** None.
