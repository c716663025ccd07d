# rollout-7: One large value in another storage field disables the check for a removed default

**Found by** a model, as the tester "rollout".

**Symptom.** With 100,000 IDs in another storage field, the removal of a default was accepted, and a record became unreadable.

**Cause.** All fields shared the fuel of the probes of [deploy-6](deploy-6-removed-default-accepted.md), each probe decoded a whole
value, and exhausted fuel was a pass.

**Fix.** Only a field with undecoded values is probed, with its own fuel for finding an instance of each struct. A probe keeps only
the elements of a collection that hold such an instance. Probes that exceed their fuel refuse the upgrade.

**Test.** `removed_default_beside_a_validated_field_needs_every_value_to_decode`.

**Cost.** Up to 100 million fuel per large field for the search, and 600 million per upgrade with the probes.
