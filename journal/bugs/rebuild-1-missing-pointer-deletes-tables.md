# rebuild-1: a member without the file `checkpoint` deletes its intact tables

**Found by** a model, as the tester "rebuild". Version 2 has it too.

**Symptom.** Three members lacked that file, and the fourth a table. The three deleted their copies of it at their start, and the group stayed down.

**Cause.** A missing pointer means the empty checkpoint, and a start deletes the files that its checkpoint lacks.

**Fix.** A start with the empty checkpoint deletes no table, so a sync reuses them.

**Test.** `sync_reuses_the_tables_of_a_directory_without_a_pointer` in `ssc-store` failed before.

**Cost.** The files of a first checkpoint that a crash has interrupted stay until the next one. No attempt failed.
