# seen-5: `cancel-replacement` and `node replace` both exit with 0, and the joiner becomes a member

**Status.** Open. No fix has been tried. [cancelled_joiner_becomes_member.py](../known-bugs/repro/cancelled_joiner_becomes_member.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promise:** O31; the help of `cancel-replacement`.
-  It depends on timing.
- **Steps:** As in 2.
- **Expected:** The cancellation fails or says that it came too late.
- **Got:** It prints "cancel the handover that ends epoch 1" and "1 of 1 groups have applied version 4", and the joiner is a member.
  After the handover it also exits with 0, without saying that it cancelled nothing; the script does not count that.
- **Cause:** `submit_update` and `wait_for_effect` (`ssc-cli/src/registry`) wait for the version, and do not check that the group is still in that epoch.
