# backup-4: an interrupted `prune` destroys the next backup

**Found by** a model, as the tester "backup".

**Symptom.** `create` exited with 0, and a slow S3 store then executed the deletions of an interrupted `prune`.

**Cause.** The lock was released while deletions were on their way.

**Fix.** A command releases its lock only if each deletion of a file that it started has succeeded. Otherwise the lock expires.

**Test.** `lock_outlives_a_command_whose_deletion_may_still_run`.

**Cost.** After such a prune, `create` waits for up to 2 minutes. A store that delays a deletion for longer than that can still damage a backup.
