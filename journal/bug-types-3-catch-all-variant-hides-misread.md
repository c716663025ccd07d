# types-3: A suspended invocation reads a renamed field as a catch-all untagged variant, and commits

**Found by** a model, as the tester "types".

**Status.** Open. Version 2 has it too. Pausing the service before the rename avoids it. [catch_all_variant_hides_misread.py](../known-bugs/types/catch_all_variant_hides_misread.py) is expected to fail.

**Symptom.** With the untagged `Priced(Price) | Other(BTreeMap<String, u64>)` and a rename with an alias in `Price`, the invocation read an
offer of 500 as `Other`, removed it and replied 0.

**Cause.** The round trip of the earlier module equals the value, so the check of [schema-3](bug-schema-3-fallback-hides-misread.md) has nothing to compare.

**Options, examined by reading only.**

- The duplicate keys of `NamedFieldSearch`, with the modules swapped, do not find it: the deployed module reads that probe as `Other` too.
  They would also abort for a new optional field beside a flattened map.
- An added unknown key would find it, because only the earlier module keeps it. But a probe of all maps at once does not decode beside an
  integer key or an enum, and one per map costs fuel for every unchanged opaque value. It needs a bounded search, as in `NamedFieldSearch`.
