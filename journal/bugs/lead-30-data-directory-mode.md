# lead-30: a data directory that a replica creates is readable by all

**Found by** a model, by reading.

**Symptom.** It had mode 0755 after a lost disk, whereas `ssc node init` gives 0700.

**Cause.** `OsFileSystem::open` used the default mode.

**Fix.** It creates directories with mode 0700.

**Test.** `created_directory_is_private` in `ssc-store`.

**Cost.** None. An existing directory keeps its mode.
