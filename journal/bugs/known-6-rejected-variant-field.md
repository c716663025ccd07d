# known-6: a field of a rejected variant was dropped without `Serialize`

**Found by** a model, as the tester "known".

**Symptom.** `{"count": 300}` ran as the empty later variant `All`.

**Cause.** The probe confirmed that the field was unread by comparing two encodings, and passed if the type had none.

**Fix.** Without `Serialize`, a field is unread if the argument decodes with an invalid value in it, and with no additional error.

**Test.** `field_that_only_a_rejected_variant_reads_is_an_error`, with and without `Serialize`.
