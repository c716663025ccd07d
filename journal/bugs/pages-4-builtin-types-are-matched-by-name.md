# pages-4: bindings match builtin types by name

**Found by** a model, as the tester "pages".

**Symptom.** A service's own `PublicKey` and `Bytes` got the codecs of the SDK, without a warning. So did its own `Box<T>` or `Result<E, T>`.

**Cause.** `find_binding` compared the IDs of definitions, but not those of builtin types. Containers had no recorded ID.

**Fix.** A builtin codec is refused if the module records another ID. Modules also record whether each container is the standard one, with the arguments as written.

**Test.** `bindings_follow_the_declared_types` in `ssc-cli`.

**Cost.** About 40 bytes of metadata per container. `ByteBuf` is a `Uint8Array` only if it is written `serde_bytes::ByteBuf`.
A container that mentions `Self`, `impl` or a lifetime cannot be named outside its item, and is still matched by name. Its arguments are checked.
