# Values that round-trip

[services-10](bugs/services-10-double-option.md), [known-5](bugs/known-5-unchecked-send.md) and [known-26](bugs/known-26-nested-variants.md) revise this design.
[A derived codec](declared-codec.md) has replaced it.

## Problem

A write was acknowledged, and its value then changed or could not be read. `Some(None)` read as `None`. A `u128` in a
`#[serde(tag)]` enum did not decode, because serde's buffer has no 128-bit integers. Only the decoder limited the depth.
A misspelled optional field of an argument was skipped. The same kind includes `char` and `IpAddr` in that buffer,
overlapping untagged variants, and `skip_serializing_if` without a matching default.

## Checking a write

A serializer cannot see that a type is untagged or internally tagged, so the only general check is to decode what was
encoded. Fuel of `cargo bench -p ssc-runtime --bench beryl`; each row includes the rows above it:

| Variant | `send_message` | `transfer` | `post`, 75 calls |
|---|---|---|---|
| No check, `minicbor-serde` | 12,305 | 32,190 | 518,901 |
| Own encoder, and the normal decoder as the check | 15,451 | 38,646 | 669,675 |
| A second deserializer without error data as the check | 13,797 | 37,555 | 614,349 |
| Small hot functions; no merge scan for a value without a map | 12,181 | 32,766 | 580,646 |
| One caller of that deserializer; cheaper heads and variants | 12,266 | 31,906 | 522,391 |
| Forced inlining, which removes the copy of a `Bytes`; cold code moved out | 11,969 | 31,033 | 483,073 |

The first guess was that one capacity check per head would make the encoder cheaper. It made it dearer, because fuel is
charged in advance for branches that are not taken. The totals also hid a regression: with the fifth row, the first
transaction of a post to 10,000 feeds took 52.6 million fuel instead of 47.3, above the limit. It now takes 47.2.

The price is code. Beryl's modules grew by 20 to 29%, and loading a module costs in proportion.

## Other choices

- `Some(None)` could have been refused. A tag is as cheap, and leaves the encoding of every other value as it was. It broke
  fields whose `deserialize_with` wraps its result in `Some`, so the decoder reads the tag as null where its content fails.
- `char` as text would pass through serde's buffer, but stored map keys would then have two encodings. The write fails instead.
- With one depth limit, a value stored at the limit could not be returned in a `Result`. So storage has half the limit of messages.
- Unknown fields are refused only from clients. Refusing them from services would fail calls between the two versions
  of a rollout, in any order of deployment.
- Serde drops an unknown field of a buffered type unobserved. Comparing the argument with its encoding after decoding
  reports aliases too, so each difference is confirmed by a probe; `unread_fields.rs` describes it.
- The merge of unknown fields compared lengths to detect a harmful copy. With an aliased variant as a map key, it let the
  old entry replace the written one. It now compares digests.

## Variants with the same encoding

Two untagged newtype variants with the same content make the same serializer calls. `mem::discriminant` tells them apart
at the top of a value, but serde passes nested values as `?Sized`.

- The decoder sees sized types, so it could register a discriminant function per type for the encoder. But it never sees the
  content of an `Option`, a `Box` or a buffered value.
- `PartialEq` is exact, but not every type has it.
- Chosen: one item of each type is replaced by one that no variant accepts, and equal errors of two variants refuse the
  write; `ambiguity.rs` describes it. Only values whose decoding calls `deserialize_any` are probed. The first variant is
  refused too, because it cannot be told from the second.

This relies on serde's messages, which a test pins. The message of `#[serde(expecting)]` names no enum, so it is attributed to an
item only if a probe of the parent item does not cause it too. The check misses variants with different validations that
overlap. It refuses two differently validated integers of one width, although they may be disjoint.

Two variants with one serde name differ in the index that the serializer gets, so the fingerprint includes it. The fast path gives up
if the name occurs twice in serde's list of variants. An internally tagged enum passes neither, so its tag is replaced by an unknown one,
whose error lists the names. That misses an enum with `#[serde(other)]`, and the fast path misses `rename(serialize)`, which the list lacks.
A probe for each write ran out of fuel within 5,000 writes, so the result is cached by type.

## Unknown fields in large values

One probe of the whole argument per field is quadratic, so probes first had a budget, beyond which a field was lost. Each
element of a collection is now probed without the others, which is linear and needs no budget. That is valid only if the
element does not select an enclosing variant, so the errors of the single elements must add up to those of the whole.
Otherwise the probes are quadratic, and may run out of fuel, which loses nothing.

A model review found two more losses. Paths ignored array indices, so a field of one element vouched for the same field of another.
And a field that only a rejected variant had read counted as read: `{"count": 300}` became an empty later variant. Only the
encoding of the result shows that, so this case needs `Serialize`.

## Untyped arguments

A bound `Deserialize` on `call` would break callers that pass references, so `#[service]` inserts the check at each call site, as for
events. A timer's argument is also decoded with the parameter types of its method, which needs no trait and no call site.

Other call sites are unchecked, so the receiver of an argument or a reply probes for variants with the same encoding too. Without
`Serialize`, which only a parameter may offer, it sees no enum within a tagged, untagged or flattened type. It cannot see that `Small(5u8)`
was sent as `Large(5u64)`. Reads of storage do not probe, so stored values stay readable. Beryl's modules grew by 5 to 6%.

Method resolution ignores lifetimes. So `&str` selected the check for `DeserializeOwned` types and then failed to compile, in replies
and events too. The bound is now `Deserialize<'static>`.
