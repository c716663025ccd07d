# flint-5, the rest: an upgrade changes a default that `skip_serializing_if` omits

**Found by** a model, as the tester "flint".

**Symptom.** A tax of 19 in an `Encoded<Order>` read as 0 after an upgrade without options, if both modules omitted their default.

**Cause.** The upgrade compared two re-encodings, and serde passes only the name of an omitted field.

| Option | Assessment |
|---|---|
| Refuse each item with an omitted field | It refuses every upgrade of a type that omits a `None` |
| Compare the output of `Debug` | A new bound on `T` stops existing services from compiling |
| Read the field through its offset in a value that has it | Unsound with `serialize_with`, `into` and enums |
| Let the decoder supply absent fields | Serde decodes tagged and untagged enums from its own buffer |
| **Insert candidates, and take the one that is omitted again** | Chosen. It needs nothing but decoding and encoding |

**Fix.** The schema query returns each item with its omitted values. The candidates are null, the booleans, -1 to 23, the empty strings and collections, and the unit variants. They are tried once per field and query, on a copy of the item
with one element per collection. An item with any other omitted value needs `--unchecked-field`. So does an omitted struct: the first version took `{}` for its value, which hid its own defaults.

The tester "trowel" found four faults in the first version:

- **trowel-1.** It cached values by the names of the struct and the field, and confirmed only those that were not null. Two variants of a tagged enum shared a value. The key now covers the enclosing type, the tag and all field names.
- **trowel-2.** It tried null first, which some fields read as their default, and saw no omitted element of a tuple. Null is now the last choice, and a tuple that is encoded too short counts as unknown.
- **trowel-3.** Its searches by name and its confirming decode made 3,000 small rows exceed the fuel. The key is now a hash of addresses, and nothing is decoded twice.
- **trowel-8.** It took the variants from an error, which an enum with `other` does not give. The decoder now records them too, except within a tagged or untagged enum.

The tester "reamer" found [three more](reamer-1-candidate-means-the-default.md).

**Tests.** `omitted_fields.rs` in `ssc-sdk`, whose first test was the expected failure, and `encoded_item_needs_a_confirmation_if_either_module_omits_an_unknown_value`.

**Cost.** A type that omits a default such as `"EUR"` needs the option in each upgrade, until it stores that field. The first rebuild of a module of the SDK of version 4
needs it for an omitted empty list too, as for any other default (dowel-6).

**What remains.** No rule can decide these cases, short of refusing upgrades that change nothing. A check learns about a `T` only by decoding items and encoding the results. If a changed module gives the same
results as an unchanged one for all items that it tries, it must accept both or refuse both.

| Case | Two modules that only a guess tells apart | Refusing both would refuse |
|---|---|---|
| In or beside a flattened field | Serde passes the name of the omitted field neither to the serializer nor to the deserializer. So the defaults 19 and 0, and a type without that field, all read and write `{}`. They differ only on an item with a name that nothing shows | Each upgrade of each type with `flatten` |
| A decoder that reads zero as the default, within a tagged or untagged enum | With `from = "u64"`, two such types agree on all integers but their two defaults, and so does a plain newtype | Each upgrade of such an enum that omits 0 in a newtype |
| A hidden item that is declared again with an omitted `Option` | No module that can still run has the hidden type, so a default of 19 and a `None` both left `{}` | Each release after an undo whose type omits a `None` |
| A later write of a suspended invocation | The item does not exist at the upgrade, and two types can agree on all that do | Each upgrade beside a long sleep. Failing the write instead would lose a refund |

Outside those enums, the check [encodes the decoded field itself](lintel-1-omitted-map-refuses-upgrade.md) if a custom type omits 0 or an empty string. If that gives another integer or string, the candidate is no value.
The tests are `schema_query_shows_the_change_of_an_omitted_default_that_its_type_reads_from_zero` and `empty_string_is_no_value_of_a_type_that_reads_it_as_its_default`.
It takes two more decodes per such field and query. One is of the integer 1, so a decoder that accepts 0 and panics for 1 now needs `--unchecked-field`. It does not cover floats, empty lists, or an `into` that writes the default as zero.
The remedy is a declared type, whose defaults are in the schema. [The manual](../../docs/services.md#encoded-values) lists all places that the check misses.

The expected failures are `schema_query_shows_the_change_of_an_omitted_default_in_a_flattened_struct`, `schema_query_shows_the_change_of_a_buffered_default_that_its_type_reads_from_zero`,
`hidden_encoded_item_keeps_its_omitted_default_if_it_is_declared_again` and `upgrade_waits_for_an_invocation_that_writes_an_encoded_item_which_it_changes`.
