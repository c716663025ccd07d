# types-1: A renamed variant is read as `other` if another enum in the value has its new name

**Found by** a model, as the tester "types".

**Symptom.** With modules of the SDK of version 2, a suspended invocation read `Unknown`, removed an order of 500 and booked 0.

**Cause.** The probe of [schema-6](schema-6-new-variant-aborts-version-2-module.md) replaces each occurrence of the name, and one that
did not decode counted as "no alias". A tuple could hide the change too, because a module takes an equal element for a moved one.

**Fix.** Only a probe that decodes with the losses of the value excludes an alias. With a tuple in the format, it must also contain the
earlier name only once. A variant with content is not compared with one without.

**Test.** `renamed_variant_is_found_beside_another_enum_with_its_names`.

**Cost.** With such modules, a new variant aborts the invocation if its probe is inconclusive.
