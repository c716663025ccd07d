# deploy-10: the undo of a module that only adds an alias is refused

**Found by** a model, as the tester "deploy".

**Symptom.** The undo failed with "was stored as `body`", even with `--force`.

**Cause.** Every alias of a recorded format counted as a stored name.

**Fix.** A name counts if a recorded format writes it, or if it is an alias in the oldest one, which stands for the formats
that were dropped. At the size limit, a format with other names is therefore dropped only together with all others.

**Test.** `alias_that_no_version_has_written_is_removed_without_a_scan`. The generated type versions now also add an alias
and swap it with the name.

**Cost.** None in fuel.
