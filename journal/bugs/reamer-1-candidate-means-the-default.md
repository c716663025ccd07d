# reamer-1, 2 and 5: a candidate for an omitted value means "the default"

**Found by** a model, as the tester "reamer". These are faults in the fix of [flint-5](flint-5-omitted-default-changes.md).

**Symptoms.**

- **reamer-1.** An upgrade without options changed an omitted default: of an enum with `#[serde(other)]`, of an integer that reads 0 or null as its default, and of a tuple with `#[serde(default)]`.
- **reamer-2.** An unchanged type was refused if it omitted a `NonZeroU8`, or a `None` whose content panics for an invented integer.
- **reamer-5.** A row with 100 omitted options exceeded the fuel.

**Cause.** The search took the first candidate that was omitted again, although a lenient field reads such a candidate as the default of each module. It tried 1 to 23 only if 0 decoded.
It tried null last, because it could not tell `None` from a null that means the default.

**Fix.** The decoder and the encoder record the type of the probed field.

- Null comes first. For a plain `Option` it ends the search, after 1 decode instead of 32. Within a tagged or untagged enum, the first candidate that is encoded shows the type. For a field that is no `Option`, null is no value.
- With `deserialize_with`, 0, -1 and the empty strings and collections are no values. Neither is an empty array that is too short for its tuple.
- A candidate is no value if its neighbor matches too. That is tested for the empty string, and for each scalar if the field has `deserialize_with` or omits null.
- The integers are always tried.

| Option | Assessment |
|---|---|
| Try 1 to 23 after each match of 0 | It takes 24 decodes for each zero, panics as in reamer-2, and misses a default above 23 |
| Select a variant in serde's buffer by its index | An index does not identify a variant in two modules |

**Tests.** Eight in `omitted_fields.rs` of `ssc-sdk`, from `omitted_catch_all_variant_is_shown_by_its_name_or_is_unknown` to `common_omitted_values_take_few_decodes`.

**Cost.** A field with `deserialize_with` that omits zero or an empty value needs `--unchecked-field` until the type stores it. So does a newtype that omits its `None` within a tagged or untagged enum.
Decoding takes one comparison more for each map value that is an `Option` or of a type outside the standard library. That was not measured.

**What remains.** Both are expected failures.

- Within a tagged or untagged enum, a type whose own `Deserialize` reads 0 as its default looks like a newtype that omits 0. So does a field with `deserialize_with`. Null is still taken for a field that decodes no other candidate, or has `serialize_with`.
- Within a tagged or untagged enum, serde passes on no names of an enum with `other`, so its omitted variant is refused as unknown.
