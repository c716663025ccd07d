# dowel-8: data that version 4 has hidden is read with another order

**Found by** a model, as the tester "dowel".

**Symptom.** After an undo on version 4 and the cluster upgrade, a release inserted a field into the hidden `array` struct, and a stored fee of 3 read as 0.

**Cause.** Version 4 records no type for a hidden storage field, and only a digest for a hidden member. The scan then only checked that the values decode.

**Fix.** As in a port, nothing can check such data. The scan shows a sample of each array and each applied default in a value of such a field, or in a value with such a
member, and the developer confirms its path. The previous module is no source of the type, because an undo releases it.

**Test.** `data_that_version_4_has_hidden_shows_a_sample_until_its_path_is_confirmed`, which failed without the fix.

**Cost.** Declaring such a field again can need `--unchecked-field` once, also with its original type.

**What remains:** the digest of a member does not cover its own default, so a change of only that is not seen.
