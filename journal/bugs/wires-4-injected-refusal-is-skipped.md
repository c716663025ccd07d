# wires-4: `TestCluster` skips an injected refusal for concurrent calls

Found by a model, as the tester "wires". Of three calls in one transaction, the second was not refused, and a later invocation was.

**Cause.** An injected response stayed first in the list until its call started, and hid the refusal behind it.

**Fix.** A call skips the injections of the earlier calls of its transaction, and those that committed calls have been assigned.

**Test.** `injections_apply_in_order_to_concurrent_calls` in `ssc-test`.

**Cost.** None.
