# tang-4: `ssc registry set-namespace` ignores `--key` beside a former operator key

**Found by** a model, as the tester "tang".

**Symptom.** After `set-operators`, the check of grants failed with "is no operator", although `--key` named an owner.

**Cause.** It preferred any `operator.key` beside the cluster file.

**Fix.** It uses that key only if the registry names it as an operator.

**Test.** `former_operator_key_does_not_hide_the_key_of_an_owner`.

**Cost.** None.
