# leads-10: an interrupted `ssc node init` left a copy of the key share

**Found by** a model, as the tester "leads".

**Symptom.** SIGINT reached `ssc node init` before it renamed a key file. The temporary file kept the share after a rotation.

**Cause.** Its name was random, and nothing deleted it.

**Fix.** The temporary name of a secret file begins with the name of its target, and each creation first deletes such files. The name keeps
a random part, so concurrent creations cannot rename each other's incomplete file.

**Test.** `a_secret_file_deletes_only_the_temporary_files_of_its_interrupted_creations` in `ssc-client` fails without the deletion.

**Cost.** One listing of the directory per secret file.
