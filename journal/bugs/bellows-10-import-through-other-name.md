# bellows-10: an export that passes through another name gives a subscriber no gap

**Found by** a model, as the tester "bellows".

**Symptom.** A service was exported, deleted and created again. A second cluster imported the export under another name, exported that, and imported
it under the first name. A subscriber with an index of the newer service continued in the older one without a gap.

**Cause.** The fix of callers-2 applied only to an import under the name of its export, and an export names only its last source.

**Fix.** After any import, each index above 0 needs the service ID, unless the replaced service proves the common history.

**Test.** `index_is_ambiguous_after_an_import_from_another_cluster`. It had asserted no gap for an import under a new name, which the other cluster may
have used too.

**Cost.** A subscriber of a copy under a new name also needs the service ID to resume.
