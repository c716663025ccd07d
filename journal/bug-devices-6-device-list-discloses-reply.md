# devices-6: A method that admits only a list of devices discloses the reply to revoked and never registered devices (partly a regression)

**Status.** Open. No fix has been tried. [device_list_discloses_reply.py](../known-bugs/devices/device_list_discloses_reply.py) is expected to fail.

**Found by** a model, as the tester "devices". This is its report; the cause comes from reading the code of that time.

- **Kind:** disclosure. **Promises:** as in find 1. The method checks first, refuses at once, and has an error of its own.
- **Steps:** The method refuses every signer outside a `Cell<Vec<PublicKey>>`, also the account key. The phone gets a code with a key, and is removed. The phone and a never registered tablet retry.
- **Expected:** Withheld. **Got:** Both get `Ok("secret-code-1")`.
- **Runs:** 2 of 2. **Control** (a map that is only read): passes. **Version 2** withholds it from the tablet, but not from the phone. It predates 80522ca.
- **Cause:** `may_receive_outcome` (`device.rs`) takes an equal refusal of every signer as evidence of admission. `has_passed_lookup` is still the empty comparison `0 == 0` of retries-2,
  and `reaches_last_read` holds because the account key made no read. Nothing requires the trial to pass the check. Requiring `account_trial.trace.has_reads()`
  for every reply of a trial that does not repeat the update would cover this, find 7, and `buy_code` of find 1 (by reading, not built).
