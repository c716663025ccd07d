# caliper-3: `ssc registry submit` revokes grants that were added after the proposal

**Found by** a model, as the tester "caliper".

**Symptom.** An owner added a worker while the operators signed its removal. The submission succeeded without a warning, and the next external call timed out.

**Cause.** Only `ssc registry set-namespace` ran the check of [access-6](access-6-owner-change-revokes-workers.md).

**Fix.** `submit` runs the same check for an update that the registry lacks, and takes `--key` and `--revoke-grants`. The refusal sends nothing, so the proposal stays valid.
A warning was rejected, because it would come with the revocation.

**Test.** `proposal_revokes_later_grants_only_on_request`.

**Cost.** A proposal does not record `--revoke-grants`, so the removal of a leaked key needs it in both commands. Without it, the submission of a removal needs the key of an operator or of an owner, and all groups.
