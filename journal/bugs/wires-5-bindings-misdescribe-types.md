# wires-5: bindings misdescribe a type without a warning, and do not check the length of an array

**Status.** Fixed. Bindings come from the schema, which the derive of the codec generates. Test: "an array struct is an object" in `described_types.test.ts`.

Found by a model, as the tester "wires". Each case ended in an error of the client or the service, and none in a wrong value.

| Case | Cause | Fix | Test |
|---|---|---|---|
| An enum derives `serde_repr` | It was described by its variant names | It is described as its integer type | `enum_of_serde_repr_is_described_as_its_integer_type` |
| Three elements are sent for `[u32; 2]` | The length served only the default | `defineFixedArray` throws a `TypeError` | `described_types.test.ts` |

Each test fails if its fix is disabled.

**What remained with serde.** A derive of `serde_tuple` above `#[describe]`, against the order that the manual gives, yields the bindings of a plain struct. The compiler removes that derive before
the macro runs, so the macro gets the same input as for serde's own derive above it, or for a handwritten `Serialize`. An error or a warning for all three would break correct services.

**Cost.** Generated bindings with arrays need the client of this version.
