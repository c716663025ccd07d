# builder-6: A retry with an appended optional parameter is reported as "never ran"

Found by the model tester "builder".

**How it showed.** `pay(5)` ran with a key. After a compatible upgrade, the new bindings retried `pay(5, null)` and threw `RejectedError`.

**Cause.** The key was bound to the bytes of the argument, and both clients described `IdempotencyKeyReused` like any rejection.

**Fix.** The digest omits trailing null parameters, and the null entries of an argument by name, which no method can tell from absent ones. A retry also
matches by its raw bytes, as version 4 has hashed them. The rejection now says that the update with the key has run. TypeScript throws
`IdempotencyKeyReusedError`, which is no `RejectedError`, and `ssc` no longer prints "never ran" for it.

**Rejected.** Omitting nulls within parameters: without the type, `{"a": null}` may be a map with one entry, and another argument would get the stored
reply. Omitting them in the bindings: a retry across an update of the client library would differ.

**Test.** `retry_that_differs_only_in_absent_parameters_gets_the_stored_reply`, which failed without the fix.

**Cost.** A group of version 4 that imports the keys of version 5 rejects a retry whose argument has such a null. It never runs it again.
