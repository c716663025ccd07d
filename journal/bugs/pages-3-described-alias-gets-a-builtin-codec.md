# pages-3: a described alias named `PublicKey` gets the codec of the SDK

**Found by** a model, as the tester "pages".

**Symptom.** Each reply was a `DecodeError`. Version 2 was not affected.

**Cause.** Since the fix of clients-11, an alias that contains an undescribed type matches no definition. `find_binding` then fell through to its table of names.

**Fix.** That of [pages-4](pages-4-builtin-types-are-matched-by-name.md).

**Test.** `bindings_follow_the_declared_types` in `ssc-cli`.

**Cost.** The alias is a `CborValue`, with a warning.
