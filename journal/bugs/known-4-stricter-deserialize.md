# known-4: a stricter `Deserialize` makes a value beyond the first 64 unreadable

**Found by** a model, as the tester "known".

**Symptom.** The read of value 4,980 of 5,000 failed after an accepted upgrade.

**Cause.** Only one page per field was decoded.

**Fix.** The fields take turns by page until 300 million fuel are used. A panic of the new module also refuses. Values beyond
that budget stay unchecked: no format shows a validation, and refusing would block every upgrade of a large service.

**Test.** `value_that_only_a_validation_refuses_is_found_beyond_the_first_page`.

**Cost.** Each upgrade of a large service takes that fuel in one block.
