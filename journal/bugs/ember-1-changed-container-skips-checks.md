# ember-1: An upgrade that changes the kind of a container skips the checks within it

**Found by** a model, as the tester "ember".

- **Symptom:** a release changed a tuple to an `array` struct, and reordered an `array` struct within it. The upgrade passed, and a stored amount of 100 and fee of 3 read as 3 and 100. Changes between a map and a struct or an enum did the same, also for defaults and pending timers.
- **Cause:** these kinds share an encoding, but the scan did not pair their contents. Without the earlier type, it only checked that the bytes decode.
- **Fix:** `has_unpaired_contents` refuses each such change for a stored value or a pending argument, unless the old type is a collection of scalars.
- **A further case** was found by reading: an `array` struct that became a tuple or a list lost the defaults of its null or absent fields, so a fee of 3 read as `None`. That change is refused too, if a field has a default.
- **Test:** `changed_container_kind_cannot_hide_a_change_of_its_contents` in `crates/ssc-execution/tests/execution/lifecycle/upgrades/rules.rs`.
- **Cost:** such a change is refused even if the contents keep their types. Copy the values to a new field instead.
