# A revocation with a mistyped name reported success

This covers courier-8 and warden-4.

**Found by** the model testers "courier" and "warden", after a lead of "access".

**Symptom.** `remove-worker`, `remove-controller` and `registry set-namespace` reported success for a mistyped endpoint, controller or namespace, and the access remained.

**Cause.** The group replies the same whether or not an entry has matched, so that the commands can be repeated.

**Fix.** The commands read the current entries first, and say that nothing has matched. `remove-worker` then names the other endpoints that the key serves. The replies of the group are unchanged, because earlier
clients decode them.

**Test.** `revocation_that_matches_nothing_says_so`.

**Cost.** One more read per removal.

**Regressions** of the first fix, which the model tester "chisel" found: it exited with 1 if the key served another endpoint, so the command could not be repeated. And a refused
description replaced the `outcome` and `reason` of `--json` by an `error`. The removal is now sent in that case too.
