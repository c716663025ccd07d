# unions-6: A panic on a truncated list refused the upgrade

**Found by** a model, as the tester "unions". The fix of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md) introduced it.

**Symptom.** A new variant was refused beside a list whose `serde(from)` conversion reads the first element. No stored list was empty.

**Cause.** The check probes each list without its elements, and a panic left the comparison undecided.

**Fix.** A panic on a truncated list counts as a decoding error, so the list keeps more elements, as in [unions-3](unions-3-validated-list-exhausts-variant-check.md).

**Test.** `panic_on_a_truncated_list_is_no_change`.

**Cost.** That of unions-3.
