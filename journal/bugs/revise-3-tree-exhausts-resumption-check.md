# revise-3: One read of a tree with 512 leaves exhausts the check of a resumed transaction

**Found by** a model, as the tester "revise". It was a regression of the fix of [types-3](types-3-catch-all-variant-hides-misread.md).

**Symptom.** The leaf of a recursive tagged enum gained an `Option` field. A suspended transfer that read a tree of depth 9 was aborted, and lost its refund.

**Cause.** Each path has its own name node and type context. The check scanned the value once per node, and decoded it once per context.

**Fix.** It scans the value once per distinct name, and probes each name and each set of keys in at most 16 contexts.

**Test.** `probe_count_of_a_tree_does_not_grow_with_its_paths`.

**Cost.** A fallback is missed if the same name or keys first occur in 16 contexts that have none.
