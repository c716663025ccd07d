# operations-3: A registry command exits with 0 at its timeout although a reachable group lacks the update

**Status.** Open. No fix has been tried. [registry_timeout_exit_code.py](../known-bugs/operations/registry_timeout_exit_code.py) is expected to fail.

**Found by** a model, as the tester "operations". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor). Promise: O31.
- Steps: 2 groups; all members of group 1 answer, but it does not commit (two wiped disks). `ssc registry set-namespace dev --timeout-s 10`, which revokes the developer key.
- Expected: exit 6 (or an immediate return that names the group as down).
- Got: it blocks for the whole timeout (600 s by default) and exits with 0. The text does name the group.
- Runs: 3 of 3. Control: 2 of 2 pass.
- Cause: crates/ssc-cli/src/registry/session.rs:194, `wait_reason.is_none() && (is_late || ...)`.
