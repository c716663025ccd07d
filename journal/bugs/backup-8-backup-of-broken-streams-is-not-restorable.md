# backup-8: a backup with broken streams does not restore

**Found by** a model, as the tester "backup".

**Symptom.** After `cluster recover --accept-broken-streams`, `create` exited with 0 and `verify` refused the cut.

**Cause.** `create` never looked at the streams.

**Fix.** Before and after the cut, f + 1 members of each group must report intact streams. If f + 1 report a broken one, `create` fails and names the repair.

**Test.** `backup_is_refused_if_f_plus_one_members_report_a_broken_stream`.

**Cost.** No backup until `ssc stream repair`. [vault-4](vault-4-backup-of-undetected-rollback.md) covers a break that no group has noticed.
