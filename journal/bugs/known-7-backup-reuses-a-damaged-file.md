# known-7: `backup create` reuses a damaged file, and `prune` keeps only that backup

**Found by** a model, as the tester "known".

**Symptom.** After one flipped bit in a stored table, `create` and `prune --keep 1` exited with 0, and no backup restored.

**Cause.** Both commands trusted the listing of the store: a name and a length.

**Fix.** A backup uses only files that its own command has written, or has read back and verified. It copies any other again, which also repairs
the older backups that share it. Before `prune` deletes a backup, it verifies every file of the newest.

**Test.** `new_backup_restores_after_any_damage_and_prune_keeps_one_that_restores` in `ssc-cli` flips, cuts, extends and moves all files, at
seeded offsets. Before the fix, the new backup did not verify.

**Cost.** `create` and a `prune` that deletes a backup each read one whole backup from the store, so `create` needs read access. The load on the cluster is the same.
No attempt failed.
