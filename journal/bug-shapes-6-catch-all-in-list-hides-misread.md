# shapes-6: In a list, a catch-all variant hides a misread of a resumed invocation

**Status.** Open. [catch_all_in_list_hides_misread.py](../known-bugs/evolve/catch_all_in_list_hides_misread.py) is expected to fail.

**Found by** a model, as the tester "shapes". This is its report; the cause comes from reading the code.

- Loss, rank 2. Promise: docs/services.md, Suspended invocations (a misread aborts).
- **Steps:** a `Vec` of untagged `Priced | Other(map)`, whose first element has an omittable `tip`; suspend; widen `amount` to `u64`; append 5,000,000,000 without a tip; resume.
- **Expected:** an abort, as with one element or equal fields. Got: it settles 2 and clears the list. Version 2: same.
- **Cause:** `add_probe` keeps only the first element of a context. That one was read correctly, so `lacks_names_of_fallback` (new in 5c41e5be) finds `tip` and passes.
