# outside-9: `ssc subscribe`, `query` and `cluster export` exit with 0 if their output cannot be written

**Status.** Open. No fix has been tried. [output_error_ignored.py](../known-bugs/outside/output_error_ignored.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: wrong answer. Promise: G20 (1 for a local error), G26.
- Steps: redirect standard output to `/dev/full`, which behaves as a full disk.
- Expected: exit 1 with the cause.
- Got: exit 0 and no diagnostic. `subscribe --count 5` has delivered no event. 3 of 3.
- Control: a regular file gets the output.
- Cause: every write error is treated as a closed pipe (crates/ssc-cli/src/output.rs:33, subscribe.rs:60).
