# chisel-4: a backup directly after an upgrade left pins that blocked the scrub

**Found by** a model, as the tester "chisel".

**Symptom.** The backup succeeded after a retry. A scrub then waited for all members until their pins expired, after 600 s.

**Cause.** A member pins its checkpoint before the command checks the version. The command released only the pins that it had accepted.

**Fix.** It releases a pin at once if it rejects the checkpoint or its certificate.

**Test.** `pin_skips_a_member_whose_checkpoint_precedes_the_upgrade`.

**Cost.** One request per rejected pin.
