# fields-3: a renamed or converted field that held its default made a value unwritable

**Found by** a model, as the tester "fields".

**Symptom.** After (a) a rename with `alias` and `skip_serializing_if`, or (b) a `from` conversion, each write of a record with the default value failed.
Version 2 accepted it.

**Cause.** Removing a default does not change the decoded value, so the check of [records-2](records-2-hidden-field-returns.md) took the field for one with `skip_serializing`.

**Fix.** A field is not hidden if (a) its name is an alias of an omitted field, or (b) a zero in place of each of its scalars decodes to another value,
at once or without one other field.

**Failed attempt.** With all other fields present, the probe accepted only the first write, which stores the new field beside the old one.

**Test.** `renamed_or_converted_default_stays_writable` and `hidden_field_is_not_an_alias_of_an_omitted_field` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** For a stored field that the type reads and does not write, up to two probes per omitted field, and for each scalar of a default up to two per stored field.

**Limit.** By reading, (b) is still refused if the field rejects a zero or an empty string, as an enum does. That loses nothing.
