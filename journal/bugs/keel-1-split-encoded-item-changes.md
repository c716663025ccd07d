# keel-1: splitting an `Encoded<Vec<T>>` changes a default

**Found by** a model, as the tester "keel".

**Symptom.** A tax of 19, which was a default, read as 0 after an upgrade to `Vec<Encoded<T>>` without options.

**Cause.** The deployed module was asked only for the items that start where a new one does. A failure of its query also counted as no result.

**Fix.** An old item that overlaps a new one without being the same must re-encode to its stored bytes, as the new ones must. Both modules then read those bytes alike. A failure of the deployed module needs a confirmation.

**Tests.** `split_or_merged_item_must_read_as_it_is_stored` and `item_on_which_the_deployed_module_fails_needs_a_confirmation`.

**Cost.** The deployed module decodes each such item once. A split of items that rely on a default needs `--unchecked-field`, even if it keeps that default.
