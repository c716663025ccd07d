# deploy-1: a renamed parameter loses the timers and calls that pass it by name

**Found by** a model, as the tester "deploy".

**Symptom.** The upgrade succeeded, and a refund was never paid.

**Cause.** Equal or compatible types counted as proof, whatever the parameter names were.

**Fix.** Another name is a changed signature, so each argument is decoded. A named argument is converted to a positional one
for all probes.

**Test.** `opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails`.

**Cost.** Renaming a parameter needs a pause if an invocation is suspended on a module that sets timers.
