# shapes-2: An upgrade merges map keys that an alias or a conversion makes equal, also in a timer

**Found by** a model, as the tester "shapes". Version 2 has it too.

**Symptom.** After an upgrade to `#[serde(alias = "Bonus")] Promotion`, the stored map `{Bonus: 100, Promotion: 7}` read as 7, and writes trapped.
A timer with that argument ran with 7. A lowercasing `from = "String"` key had the same effect, as had keys that differed in an absent and a null field.

**Cause.** The loss count of the SDK does not distinguish a merged map entry from a removed struct field, which is allowed. An argument with compatible
formats was only decoded.

**Fix.** With `REENCODE_MODE`, a module returns its round trip of a value. The group counts the entries at each path of the format, and refuses if the new
module keeps fewer than the old one (`converted_keys.rs`). That covers stored values, pending arguments, and the writes and timers of a resumed invocation.
A field beyond the decoding budget is refused if the formats join two variants of a key, or if only the new module converts a key of a stored page or an edited
copy of one. The group's own comparison of keys treats an absent field like its default.

**Test.** `upgrade_is_refused_exactly_if_map_keys_become_equal`, `map_keys_may_not_become_equal_beyond_the_decoding_budget` and
`absent_field_of_a_key_collides_with_its_default`.

**Cost.** One more decoding of each pending argument with a map or set, and of each stored page with a map and a loss. A field beyond the budget takes up to
100 million more fuel for the search, and all probes about 300 million. With [shapes-5](shapes-5-reused-alias-changes-variant.md), a module grows by 6 KB.

**Discarded attempt.** A probe in `count_lost_entries` reported a map that shrinks. It did not look into the value of a converted key, and covered neither
timers nor values beyond the budget.

**Limit.** Beyond the budget, a conversion that changes no sampled key passes, and so does any merge if the deployed module has the SDK of version 2.
So does a value for which the new module returns no round trip: one above 1 MiB or the fuel of a query, and any value with the SDK of version 2.
