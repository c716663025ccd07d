# devices-4: A method that refuses no signer withholds a boolean reply from the device that sent the update (regression)

**Status.** Open. No fix has been tried. [boolean_reply_is_withheld.py](../known-bugs/devices/boolean_reply_is_withheld.py) is expected to fail.

**Found by** a model, as the tester "devices". This is its report; the cause comes from reading the code of that time.

- **Kind:** refusal of ordinary use. **Promises:** true outcomes for clients. Both conditions of docs/identity.md hold. The journal of retries-2 names it as a cost; the docs do not.
- **Steps:** `add_like` stores `get_device()` as the value of a like, and returns whether the like is new. The phone calls it with a key, and retries.
- **Expected:** `true`. **Got:** Withheld, exit 6.
- **Runs:** 2 of 2. **Control** (it returns 1 or 0): passes. **Version 2** passes.
- **Cause:** `is_ambiguous` (`device.rs`) requires a separate read for the check, which a method without a check never has.
