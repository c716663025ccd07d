# records-8: a function of the service with the name `send` did not compile

**Found by** a model, as the tester "records".

**Symptom.** `send("lobby", "text", (&text, 1))` failed with "expected `&String`, found `BorrowedValue`". Version 2 compiled it.

**Cause.** `#[service]` matches the functions of the SDK by name, and wrapped each reference in their tuples.

**Fix.** It wraps a reference only where the function of the SDK needs that.

**Test.** `reference_is_wrapped_only_where_the_function_needs_it`.
It fails if each reference is wrapped.

**Cost.** None at run time.

**Limit.** A macro cannot resolve names. A slice or a nested reference in the tuple, or any reference for an own `call` or `emit_event`, needs a path such as `self::call`.
