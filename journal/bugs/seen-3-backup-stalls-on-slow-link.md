# seen-3: a backup over a slow link does not finish

**Found by** a model, as the tester "repro".

**Symptom.** At 250 kB/s it discarded what it had received, and reported all members as unreachable.

**Cause.** Each request had a timeout of 5 s from its start, also behind other answers.

**Fix.** The timeout of a backup command starts again with each 16 KiB that its connection receives, for at most 300 s.

**Test.** `backup_command_has_no_timeout_while_its_answer_arrives`.

**Cost.** A faulty member that sends slowly delays one request by up to 300 s instead of 5 s.
