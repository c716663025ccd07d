# hasp-3 and hasp-4: an upgrade changes the default of an `Encoded<T>`

**Found by** a model, as the tester "hasp", in the fix of [flint-5](flint-4-untyped-parts-are-not-reviewed.md).

**Symptom.** A stored tax of 19 read as 0 after an upgrade without options: if the container of the item changed its kind too (hasp-3), or if only the new module omitted its default (hasp-4).

**Cause.** The rule for containers counted an `Encoded<T>` as a scalar. An item that re-encoded to itself passed before the deployed module was asked, and a declared default was not consulted.

**Fix.** Such a container is refused like any other with composite contents. Both modules re-encode every item, and an item that relies on a declared default needs a confirmation.

**Test.** `encoded_item_does_not_lose_a_declared_default_or_hide_in_another_container`, and the last step of `upgrade_refuses_an_encoded_item_that_it_changes_until_that_is_confirmed`.

**Cost.** The scan runs two queries per batch. Removing or undoing a defaulted field of the serde type, or starting to omit it, now needs `--unchecked-field` even if no item stores it.
