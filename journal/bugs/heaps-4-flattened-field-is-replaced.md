# heaps-4: An upgrade replaces a flattened field without an alias, and the stored value reads as `None`

**Found by** a model, as the tester "heaps". It was a regression of d8a14b0d, and was never released.

**Symptom.** A struct with a flattened `fee` became a plain struct with an optional `charge`. The upgrade was accepted, and `charge` was `None`.

**Cause.** A stored value may have an unknown field beside a missing one if the formats show that no field is replaced (`keeps_fields`). The format of a
flattened struct is a map, which lists no fields, and that counted as such a proof.

**Fix.** The formats prove it for no struct if a container of the new format is another kind of node in the deployed one. A rule per struct would not suffice,
because all positions of a type share one node. The check of the formats runs for an opaque field too, so this also refuses that case.

**Test.** `flattened_field_is_replaced_only_with_an_alias`.

**Cost.** In such an upgrade, a value with the data of a removed field and without a new optional field is refused, as in version 2.
