# TypeScript bindings from the schema

## Problem

The generator parsed the text of Rust types, which `#[describe]` had copied into the module. It could not see generic types, a handwritten default, or a derive above
that attribute ([wires-5](bugs/wires-5-bindings-misdescribe-types.md)), and two types of one name became `CborValue`.

## Choices

| Question | Chosen | Alternative |
|---|---|---|
| Source of the types | Run `__schema` locally, so bindings and upgrade checks read the same description | A custom section cannot hold a default that an expression computes |
| Generic types | One type per instance, as in the schema | TypeScript generics would need type parameters in the protocol |
| Several types with one name | Each is named after its nearest use | If the first kept the name, a new type could silently change what `PageCodec` decodes |
| An undeclared module | An error that names `buildCall` | Untyped bindings would overwrite the typed ones of an earlier version |
| Vue's proxies, which cannot read `#service` | A public `$service`, which no method name can equal | TypeScript's `private` is missing from the type that `ref` returns |

The schema has no doc comments, so bindings now keep only those of methods.

## A compiler bug

The first service with a nullable second parameter refused every argument, also under V8. rustc 1.95 and 1.96 miscompile
`let has_next = *count != 0; *count = count.wrapping_sub(has_next.into()); has_next` once it is inlined into a branch: the count stays unchanged.
`-Zmir-enable-passes=-SimplifyComparisonIntegral` removes the fault. The decoder now returns early instead.
