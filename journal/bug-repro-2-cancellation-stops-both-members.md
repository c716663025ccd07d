# repro-2: A cancellation just before the handover stops the old and the new member, and the error advises deleting the new key

**Status.** Open. No fix has been tried. [cancellation_stops_both_members.py](../known-bugs/repro/cancellation_stops_both_members.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** crash. **Promise:** docs/registry.md (a handover is valid even if a later update has withdrawn its members); O31.
-  It depends on timing.
- **Steps:** Run `ssc node join` and `ssc node replace`, and `ssc registry cancel-replacement` about 0.1 s later.
- **Expected:** One of the two members keeps running.
- **Got:** The cancellation exits with 0, the group hands over, and both processes exit. The new member prints "it was replaced, so delete
  this file; or it is new, so start it with `ssc node join`". `ssc node run` fails in the same way, so a supervisor does not help. The group has lost a member
  without any fault. A second `ssc node join` with the same directory repairs it.
- **Runs:** 3 of 3. **Version 2:** has it too. **Control** (the joiner is paused until the cancellation returns): passes.
- **Cause:** `check_membership` in `ssc-node/src/registry.rs`. The joiner learns the cancellation from the transport before a block orders it.
  The function waits only for the epoch, and not for the group to apply the version that unlists the key. `is_unlisted` is never cleared.
