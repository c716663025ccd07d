# mallet-5: The removal of an owner cannot be proposed without an operator key

**Found by** a model, as the tester "mallet". It was a regression of the unreleased fix of [access-6](access-6-owner-change-revokes-workers.md).

**Symptom.** With offline operator keys, `ssc registry set-namespace --propose` worked only with `--revoke-grants`, which checks nothing.

**Cause.** Only an operator could list the grants of an owner.

**Fix.** An owner of the namespace can too, since it manages all those services. Without an operator key, the command uses `--key` or the default key.

**Test.** `owner_checks_the_grants_of_a_proposal_without_an_operator_key`.

**Cost.** A machine with neither key still needs `--revoke-grants`.
