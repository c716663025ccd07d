# releases-4: the documented migration of an added group that has never started leaves it without a quorum

**Found by** a model tester, with the binaries of versions 3 and 4.

**Symptom.** After a migration with all members of that group in `--without`, they stay `recovering`.

**Cause.** The command resets each excluded member, which drops its initial safety record. The manual gave that list also for members that `ssc node grow` had initialized.

**Fix.** The command is in the released version 4, and version 5 does not contain it. The manual now excludes only the members without a data directory.

**Test.** None in this repository, because no code of it runs. The tester's script passes with the corrected step.
