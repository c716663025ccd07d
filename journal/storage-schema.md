# The storage schema and its check

A deployment could change a stored type, and the service then failed on each old value. The module had a custom section with
its field types as they were written in the source, such as `Map<u32, Note>`, which says nothing about `Note`.

| Source of the schema | Finding |
|---|---|
| The text of `#[describe]` | Opt-in, so the default is unchecked. It refuses generics and `rename_all`, and cannot tell two types of one name apart. |
| A derived trait with a constant | Every stored type needs it, and a type of another crate cannot have it |
| Tracing `Deserialize` inside the module | No annotation, and it sees what serde really accepts |

Tracing was chosen. It adds 24 to 37 KB to each example module (the counter grew from 80 to 104 KB), which runs once per group.
The largest Beryl module is at 39% of the limit for Cranelift. A single pass with sample values, as in `serde-reflection`, stops
at the first type that validates its input, such as a public key. So each probe steers to one part and stops there. Defaults
and aliases are invisible to a deserializer, and are found from serde's `missing field` and `duplicate field` errors.

Comparing only with the previous module is wrong twice. A field that version 2 adds with a default is absent from the values of
version 1, so version 3 cannot require it. And a field that version 2 stored survives a rollback, so version 3 cannot reuse its
name for another type. A service therefore records every format.

Comparing types alone refuses every rollback across a new enum variant, even if no value has it, which is when a rollback is most
needed. So on a mismatch the group examines the stored values, within 40 million fuel. A first draft forgot the older formats after
such a scan. That loses the types of the fields that the values still carry, so they are forgotten only if no value has an
unknown field.

The merge of unknown fields had one gap. It replaced a stored value that did not decode, on the ground that the writer could not
have read it. A suspended invocation can have read it before newer code changed it. That write now fails.
