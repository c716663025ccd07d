# operations-8: A replaced member in the phase `diverged` keeps running and keeps its share

**Status.** Open. No fix has been tried. [replaced_diverged_member.py](../known-bugs/operations/replaced_diverged_member.py) is expected to fail.

**Found by** a model, as the tester "operations". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor). Promise: O20.
- Steps: 0.3 halts (the script creates the file `diverged`); replace it, as the runbook advises.
- Expected: its process stops with an error, and its key file has no share. Got: neither after 40 s.
- Runs: 2 of 2. Control: 2 of 2 pass.
- Cause: `HaltedNode::serve_until` (crates/ssc-node/src/halt.rs:23) neither probes the registry nor checks the membership.
