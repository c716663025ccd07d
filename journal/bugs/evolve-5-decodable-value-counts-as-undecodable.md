# evolve-5: The schema check refuses a value that decodes

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** After one release had removed a field and the next had added an `Option`, each change that needs a scan was refused.

**Cause.** A stored struct with an unknown field that also lacked a field counted as a rename without an alias.

**Fix.** That rule does not apply to a struct that only gains or only loses fields relative to the deployed format.

**Test.** `data_of_a_removed_field_does_not_refuse_a_later_scan`.

**Cost.** None measured.
