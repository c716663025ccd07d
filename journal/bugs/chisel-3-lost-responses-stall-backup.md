# chisel-3: each lost response of S3 stalled a backup four times as long as the previous one

**Found by** a model, as the tester "chisel". It is a regression of [specs-7](specs-7-backup-times-out-on-slow-link.md).

**Symptom.** Three unanswered uploads of different objects cost 30, 120 and 480 s, although the store answered all others at once.

**Cause.** Each timeout raised the shared timeout of all later uploads. A lost response says nothing about the speed of the link.

**Fix.** A timeout raises only that of its own upload. An attempt lasts at least four times as long as the slowest completed one. A reset after
a fast upload was rejected: on a slow link, each small object would make the large ones start with 30 s again.

**Test.** `only_a_completed_upload_raises_the_timeout_of_later_ones`.

**Cost.** On a slow link, each upload that starts before the first one has completed is repeated.
