# fields-6: records-2 remains for a map whose values are `false` or 0: a reward is paid on every call

**Found by** a model, as the tester "fields".

**Symptom.** A `skip_serializing` field held `{"bob": false}`. The code cleared it and paid a reward, three times.

**Cause.** Only a nonzero scalar counted as data of such a field.

**Fix.** An element of a collection and a `Some` of a zero count too. A collection differs from a struct or tuple in that it accepts
a repeated element.

**Test.** `hidden_field_holds_data_unless_it_is_zero_or_empty`.

**Cost.** Up to two probes per zero or container in such a field.
