# variants-5: a harmless untagged variant is refused in a validated list

**Status.** Open. No fix was attempted. It has the cause of [variants-4](bug-variants-4-pages-hide-changed-variant.md).

**Found by** a model, as the tester "variants".

**Symptom.** With 800 entries in the last page, an upgrade that adds a variant which matches none gets `Conflict`.

**Test.** `known-bugs/evolve/numbered_pages_refused.py`.
