# piston-3: A module that version 4 runs does not compile in version 5

**Found by** a model, as the tester "piston".

**Symptom.** After the upgrade, every method of a module with 100,000 `memory.grow` in one function failed.

**Cause.** The rewrite expanded each of them from 2 to 82 bytes instead of 66, so the function exceeded the engine's limit of 7,654,321 bytes.

**Fix.** `memory.grow` calls one injected function. No known instruction now expands by the factor of 29 that a function of 256 KiB would need.
The trial of an upgrade still accepts a module without code, because otherwise any developer could block the upgrade of a group.

**Test.** `function_within_the_limits_compiles_however_the_rewrite_expands_it`.
