# known-14: A group that is added and never started blocks all backups, and moves between the healthy groups

**Found by** a model, as the tester "known".

**Symptom.** A third group was added, and its hosts never started. `backup create` failed, and a move from group 0 to 1 waited for ever.

**Cause.** A backup needed a new block of every group, and the first move between two groups needed an acknowledgement of every group.

**Fix.** Both rest on one fact: an added group accepts no name before it has exchanged successors with every group that may host one.

- A move does not wait for an added group of which its source or destination has not heard, as a sender or as a successor. That group learns all successors in its own exchange.
- If an added group certifies no block, a backup asks all others whether they have received anything from it, before and after the cut. If none has, the backup has the
  empty state of that group, and warns. Otherwise it fails as before.

**Test.** `added_group_that_never_starts_delays_no_move` in `ssc-execution`, and `group_that_never_starts_blocks_no_move_or_backup` in `ssc-cli`, which also restores the backup.

**Cost.** Such a backup first waits 20 s for the group. If the group did start and then stopped before its first message, the backup lacks the modules that were uploaded to it.
There is one new inspection. No attempt failed.
