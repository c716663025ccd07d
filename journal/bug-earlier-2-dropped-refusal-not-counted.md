# earlier-2: A service cannot see that a call which it dropped was refused

**Status.** Open. No fix has been tried. [dropped_refusal_not_counted.py](../known-bugs/repro/dropped_refusal_not_counted.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** other (minor). **Promise:** S38 holds as written; docs/sdk.md lists only rejected and failed calls for this counter.
- **Steps:** Drop a `Call` while the group of the callee is down.
- **Expected:** `get_one_way_failure_count()` is 1. **Got:** 0, and the call never runs. `discarded_refusal_count` is 1.
- **Cause:** Only responses increment `one_way_failure_count` (`ssc-execution/src/induction.rs:161`, `transaction.rs:273`).
