# keel-3: a group of version 4 rejects the retry of an imported key

**Found by** a model, as the tester "keel".

**Symptom.** A service was exported from an upgraded group into one of version 4. The identical retry of `pay [100, null]` was then rejected as a reused key.

**Cause.** Version 5 stored the digest of the argument without its absent parameters, and version 4 compares the whole one.

**Fix.** Until version 5 is activated, a new key covers the whole argument. A retry of such a key may still append up to four nulls to an array, which also helps the keys of version 4.

**Test.** `key_covers_the_whole_argument_while_a_group_of_version_4_can_import_it`.

**Cost.** For those keys, a retry that omits a null, or adds one to a map that has one, is rejected as in version 4. An export of a cluster of version 5 still has the short digests.
