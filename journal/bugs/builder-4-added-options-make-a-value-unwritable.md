# builder-4: added `Option` fields make a stored value unwritable

**Found by** a model, as the tester "builder".

**Symptom.** After three `Option` fields were added to the elements of a list of 140 KB, every rewrite exceeded the size limit of a value.

**Cause.** The encoder writes each `None` and each default with its name.

**Fix.** If a stored value exceeds the limit, the SDK encodes it again without the fields that are null or have their default. Always omitting them would make
all reads of such fields slower, and quadratic in a module of the SDK of version 4, to which an undo can return.

**Test.** `value_without_its_defaults_is_no_larger_than_before_its_type_gained_optional_fields`.

**Cost.** One test of a flag per optional field that is written. Such a value is encoded twice. An `array` struct still grows by its appended elements, and a reply
by its added fields. A module must be rebuilt to get the fix.
