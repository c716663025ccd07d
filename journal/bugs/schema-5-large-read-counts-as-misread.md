# schema-5: After a variant rename, an invocation that reads 4.5 MB of its own values is aborted

**Found by** a model, as the tester "schema".

**Symptom.** `Aborted`, although the new module had written nothing.

**Cause.** Each value was searched for each renamed variant within 40 million fuel, and exhausted fuel counts as a misread.

**Fix.** Only a value that lacks the earlier format is searched, within the 1 billion fuel of the whole check.

**Test.** `renamed_variant_is_found_exactly_in_a_large_read`.

**Cost.** After a rename, each read value of that field is compared with the earlier format.
