# specs-7: a backup to S3 never completes on a slow link

**Found by** a model, as the tester "specs".

**Symptom.** An upload that needed 45 s restarted every 30 s, until the command failed.

**Cause.** `object_store` limits a whole request to 30 s.

**Fix.** No request has a total timeout. A read fails after 30 s without data. An upload reports no progress, and the read timeout of `reqwest` would cover all of it. So an upload
starts with 30 s, and each timeout repeats it and quadruples [its timeout](chisel-3-lost-responses-stall-backup.md). Without any timeout, one request that the store never answers would hang the backup.

**Test.** `upload_completes_although_it_outlasts_the_first_timeout`.

**Cost.** On a slow link, the first uploads are repeated. `AWS_TIMEOUT` now sets only the timeout of reads.
