# warden-1, warden-2, warden-3, warden-9, warden-14: further faults of backups and restores

**Found by** a model, as the tester "warden".

| ID | Symptom and cause | Fix | Test |
|---|---|---|---|
| warden-1 | Each attempt asked the same silent member for a pin first, and a busy group trimmed its pinned log during that timeout | The next attempt starts with the member that has answered. The first attempt can still fail | `second_attempt_does_not_wait_for_the_silent_member_of_another_group` |
| warden-2, backup-4 | A deletion that the store executed after `prune` had ended removed a table of an interrupted backup, which the next backup had uploaded again | Since [suspects-11](suspects-11-prune-destroys-unlisted-backup.md), `prune` keeps such files, and deletes only tables that have left the state. A table that returns, as after a rollback, is still exposed | `prune_keeps_the_files_of_a_backup_whose_index_is_not_listed` |
| warden-3 | `ssc node init --replacement` kept a partly restored directory and used up the permit, so the repeated restore reported success | It refuses such a directory | `damaged_incomplete_and_mixed_backups_are_refused` |
| warden-9 | The errors of a group that was retired during a backup ended the command | Such an attempt is repeated | `backup_is_repeated_if_a_group_is_retired_during_it` |
| warden-14 | The history of the old cluster made commands refuse the new cluster file | Commands skip a history file whose updates all name another cluster, and replace it with their next record. A damaged file is still refused, because without its records a client would trust ended keys. So is a foreign one with only handovers, which name no cluster | `history_file_of_another_cluster_is_skipped_and_replaced` |

**Cost.** None.
