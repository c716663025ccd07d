# retries-5: a retry gets an imported `Err`, although its key has paid

Found by a model, as the tester "retries". The export held `Err(InsufficientFunds)`. The key then paid from a new service of that name, which the export replaced.

**Cause.** Former states were consulted only if the current state lacked the key.

**Fix.** They are also consulted for an imported key. If one holds a run with effects and another outcome, the retry gets `Failed` with `Aborted` and `has_committed`.
A former state keeps the digest of a large outcome, so that an import of the same run still answers with it.

**Test.** In `lifecycle::continuation`: `imported_failure_does_not_hide_a_later_run_with_effects` and `import_after_a_deletion_restores_a_large_outcome`.

**Cost.** The retry of an imported or migrated key costs one more read, and 8,000 fuel of the block per former state of its name.
