# soak-1: replaced tables stay open while a backup or a sync keeps them

**Found by** a model, from a failed [soak](../measurements-version-3.md#soak).

**Symptom.** The median descriptor count of one replica rose from 103 to 181. In a second soak, which passed, replicas had up to 373 open tables instead of
about 60, and never more than 31 sockets.

**Cause.** The state tree closed a table only before its deletion. So each table that a merge had replaced kept its descriptor while the lease of a syncing peer
or the pin of a backup kept the file. A pin whose release a member misses lasts 10 minutes, which is a third of the soak. That fits the size and the duration of the
failure, whose descriptors were not recorded. `max_open_files` bounded the count.

**Fix.** The tree reads only its newest checkpoint, and closes all other tables when it installs one.

**Test.** `replaced_files_are_closed_while_they_are_pinned` in `ssc-store`. After a killed `ssc backup create` and further writes, a replica had all 12 pinned tables open
before the fix, and none of 13 after it.

**Cost.** None. No attempt failed.
