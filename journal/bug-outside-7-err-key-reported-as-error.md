# outside-7: A committed update is reported as the method's error if its reply is a map with the one key "Err"

**Status.** Open. No fix has been tried. [err_key_reported_as_error.py](../known-bugs/outside/err_key_reported_as_error.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: wrong answer. Promise: G20, S2.
- Steps: a synchronous update without a `Result` returns `BTreeMap<String, u64>`, and a user passes the label "Err".
- Expected: exit 0.
- Got: exit 3, `is_error: true` and "the method returned an error", which by S2 means that nothing was stored. The write is
  committed. 3 of 3. docs/abi.md names the convention, but the SDK does not enforce it.
- Control: the label "Error" gives exit 0.
- Cause: the outcome lacks the flag `is_error` of `reply`, so crates/ssc-client/src/json/outcome.rs:30 infers it from the bytes.
