# known-5: `send` in a helper function changed a variant

**Found by** a model, as the tester "known".

**Symptom.** `Large(5)` of an untagged enum arrived as `Small(5)`.

**Cause.** Only call sites within the `#[service]` block got the round-trip check, and the Rust client had it on request.

**Fix.** Each function that takes an untyped value checks it, and requires a type that it can decode.

**Test.** `unreadable_value_fails_its_write_with_the_cause`, with `HelperSend`; `checked_call_refuses_an_argument_that_would_change`.

**Cost.** Types without `Deserialize`, and nested references, stop compiling.

**Failed attempt.** A plain bound `Deserialize` broke each `(id, &text)`. An inferred type parameter now selects the implementation for
a tuple with references. `call::<Reply>` cannot take a second parameter, so `#[service]` wraps its references instead.
