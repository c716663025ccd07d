# backup-9: version 1 opens the migrated directory of an excluded member

Found by a model, as the tester "backup". The old binary wrote its log there, and the new one then refused the directory.

**Cause.** Version 1 ignores the version marker, and refuses only a checkpoint pointer or a log of another version. The directory had neither.

**Fix.** The migration writes a pointer to the empty state, so every directory that it has changed has a pointer that version 1 refuses.
It costs nothing.

**Test.** `migration::lost_host::result_depends_only_on_the_last_command` requires the pointer.
It fails for both releases without it.
