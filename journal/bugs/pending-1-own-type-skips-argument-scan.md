# pending-1: an own type named `PublicKey` skips the scan of arguments

**Found by** a model, as the tester "pending". Version 2 does not have it.

**Symptom.** An upgrade added a required field to the service's own `PublicKey`. It was accepted, and a pending timer then failed to decode.

**Cause.** The scan skips methods with unchanged standard types, and recognized those by their source text alone.

**Fix.** A path is standard only if neither module records another ID for it in `type_ids`. In a module without IDs, an unqualified
`Box`, `Bytes`, `PublicKey` or `ServiceName` counts as an own type.

**Test.** `only_the_arguments_of_standard_types_are_skipped`.

**Cost.** After a module of the SDK of version 2, the arguments with those four types are decoded too.
