# clients-11: bindings use another type of the same name

**Found by** a model, as the tester "clients".

**Symptom.** A read and a write back erased a field, without a warning.

**Cause.** The generator matched the last segment of a path. A macro cannot know which type a path names.

**Fix.** The compiler decides: each definition has an ID, and the module records the ID of each path in a signature or a definition. A definition, also one of the SDK,
is used only if the IDs are equal. Comparing paths as text would miss `use` declarations, aliases and exports under another path.

**Test.** `bindings_follow_the_declared_types` in `ssc-cli`.

**Cost.** The sections of a module grow by about 30 bytes per path. Earlier modules have no IDs, and are matched by name until they are rebuilt.
A described alias that contains an undescribed type becomes `CborValue` as a whole.
