# outside-11: a missing version marker is taken for version 1

Found by a model, as the tester "outside". After `find -empty -delete`, a replica refused to start, and told the operator to stop the
cluster and migrate it.

**Cause.** Version 1 wrote no marker, so every log without one counted as version 1.

**Fix.** Without a marker, the version is that of the safety record in the log. A replica writes its marker again, and `ssc migrate` accepts
such a directory of version 2. If no log names a version, the error names the missing file.

**Test.** `migration::directories_without_their_version_marker_migrate_and_start`.

**Cost.** That start reads the log into memory once more, and cannot compare the execution fingerprint of two builds with one protocol version.
