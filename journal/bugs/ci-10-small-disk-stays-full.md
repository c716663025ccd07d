# ci-10: the small-disk test does not always free enough space

**Found by** a model, in a run of the suite on a loaded machine.

**Symptom.** After the test had deleted its filler, the replicas stayed in `disk_full` with 172 kB available.

**Cause.** The test's own hard links kept about 21 of the 40 MiB, and each of four replicas was preparing a log segment of 4 MiB. The disk was full.
The manual asks for 512 MiB per replica.

**Fix.** The test also deletes its links, and adds the 16 MiB of those segments. A first version added 216 MiB, which a second reader found weaker.

**Test.** `replicas_on_one_small_file_system_refuse_growth_and_wait_when_it_is_full`.

**Cost.** None.
