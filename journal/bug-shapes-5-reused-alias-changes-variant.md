# shapes-5: A removed alias that becomes another variant changes stored values

**Status.** Open. [reused_alias_changes_variant.py](../known-bugs/evolve/reused_alias_changes_variant.py) is expected to fail.

**Found by** a model, as the tester "shapes". This is its report; the cause comes from reading the code.

- Wrong answer, rank 2. Promise: docs/services.md, The schema check (accepted only if no value "uses a removed alias").
- **Steps:** store `Pro`; rename it to `Plus` with an alias; remove the alias and add a new `Pro`.
- **Expected:** a refusal, as for a plain struct field. Got: the value changes from `Plus` to `Pro`. Version 2: same.
- **Cause:** `compare_parts` compares only the names of `Node::Enum`; `find_mismatch` ignores `variant_aliases`.
- **Also:** `reuse` (in a timer), `aliasmove` (the alias moves to another variant), `fieldreuse` (a struct field in a timer), `tagreuse` (a field of a tagged enum).
