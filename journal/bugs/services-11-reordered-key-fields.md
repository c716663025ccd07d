# services-11: reordering the fields of a key swaps them in every entry

**Found by** a model, as the tester "services".

**Symptom.** "1 owes 500 to 2" read as "2 owes 500 to 1".

**Cause.** The key layout has only types.

**Fix.** A format also has the field and newtype names of its key, with their positions. A name that moves, against any
recorded format, is another key type. The layout text is unchanged, so existing data upgrades.

**Test.** `named_parts_of_a_key_may_be_renamed_but_not_reordered`.

**Cost.** None. A module of version 2 does not contain these names, so a reordering is found only after one deployment of a
rebuilt module. Renaming all swapped fields at once looks like a rename in place.
