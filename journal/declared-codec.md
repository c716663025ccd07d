# A derived codec instead of serde

## Problem

Version 3 stored any serde type. Whether such a type reads what it writes, or what another version wrote, is undecidable. So the SDK
decoded each write again, probed types with altered inputs, and merged unknown data by comparing encodings. Each of those guesses left or caused
a bug, such as [records-7](bugs/records-7-documented-writes-refused.md), and they were most of a module. This replaces [value-round-trips](value-round-trips.md).

## Decision

`#[derive(Value)]` generates the encoder, the decoder and the schema from one definition, with no option that runs user code on the data.
Unknown members live in a slot of the value, so an assignment moves them. The CBOR is unchanged.

`cargo bench -p ssc-runtime --bench beryl` prints the fuel, which is deterministic. It includes host calls, which did not change.
The time was not compared, because the host was busy.

| Fuel per invocation | Version 3 | Declared | Change |
|---|---|---|---|
| `get_head` | 2,468 | 1,932 | -22% |
| `set_profile` | 10,425 | 6,134 | -41% |
| `get_profile` | 7,233 | 4,678 | -35% |
| `send_chat` | 14,651 | 10,164 | -31% |
| `mint` | 6,406 | 5,534 | -14% |
| `transfer` | 29,783 | 20,923 | -30% |
| `send_message` | 10,560 | 6,547 | -38% |
| `get_latest` | 43,365 | 23,996 | -45% |
| `post`, 75 calls | 360,627 | 288,028 | -20% |
| `deliver_post` | 12,357 | 7,826 | -37% |
| A post with its 75 deliveries | 1,287,402 | 874,978 | -32% |
| `send_message`, 512 KiB | 1,685,345 | 1,554,292 | -8% |

| Module bytes | Version 3 | Declared |
|---|---|---|
| profile | 489,264 | 131,221 |
| feed | 439,129 | 131,705 |
| payments | 356,174 | 94,772 |
| room | 313,157 | 76,988 |

The new modules also have the [new allocator](guest-allocator.md), so the fuel is not that of the codec alone. With the old allocator, profile had 129,101 bytes.
The default fuel now reverses a stored list of 15,000 structs with unknown fields; version 3 managed 800.

## Choices within it

**Rules about nested types.** "Each stored struct is open or closed" concerns all types within a type. A bound on each field type, or a
constant that combines those of the fields, is a cycle for a recursive type. A check in `__schema` would come only at the deployment. Auto traits
may have cycles, so the derive generates a marker type with the markers of its fields, and each rule is one auto trait of it. A violating marker has that
trait under a bound that never holds, and the compiler prints the message of that bound with the name of the nested type. We expected this for every case.
But if the outermost type violates the rule, the compiler prints the message of the public trait, so both have one.

**Error paths.** Adding a field's name to each propagated error would put code at every field. Instead a failure records its offset, and one
function walks the input up to it. So a field of an `array` struct appears by its index.
That function also drops the failure: when the inlined `decode` did, `get_latest` took 27,675 fuel.

**Field order.** A generated loop tests the fields in their declared order, and so takes one iteration for what the encoder writes. Indexing an
unordered map first would read nested values once per level.

**A slot remembers its type.** Code can move a slot into another struct, which may know one of its names. The write would then store a
duplicate or a mistyped field, so it fails.

**`==` compares slots.** Otherwise `dedup` would drop an element that differs only in unknown data. The cost is that a stored value with
unknown data differs from an argument with the same known fields.

**`#[ordered]` is an attribute.** It adds the standard derives, so constants stay usable as patterns, and a handwritten `Ord` conflicts with it.

**`default = "text"` is an error.** In serde it names a function, so a mechanical port would have stored that name as the default.

## A miscompilation

The first modules failed on an `Option` in an array while all native tests passed. We suspected Winch, but Cranelift and V8 agreed with it.
With `-O`, Rust 1.95 and 1.96 remove the comparison from `let more = *count != 0; *count -= more as isize; more` if an inlining caller branches on the
result (rust-lang/rust issue 158206). `Decoder::has_next` now branches first. The test profile did not show it, so only tests that run modules cover it.

## Tests

`crates/ssc-sdk/tests/values/` compares the encoder with serde's, the decoder with `check_value` on 30,000 mutated values from three sources, and 46 types
pairwise with `is_subtype`. Its property tests found each of eight faults that were planted in the codec.
