# pages-7: The search for an added group ignores the timeout

**Status.** Open. No fix has been tried. [group_search_ignores_timeout.mjs](../known-bugs/pages/group_search_ignores_timeout.mjs) is expected to fail.

**Found by** a model, as the tester "pages". This is its report; the cause comes from reading the code of that time.

- Kind: other promise. Promises: G6; true outcomes for clients.
- Steps: add a group, and run an update there; pause both original groups; run `ssc lookup REF --timeout-s 2` with the first cluster file.
- Expected: exit code 6 after 2 s. Got: after 10.1 s.
- Runs: 2 of 2. Control (a request of group 0): 2.0 s. Version 2: affected (9.8 s).
- Cause: `require_group` in crates/ssc-client/src/client/groups.rs checks the time only between searches. A search waits about 5 s for the informant, and then 5 s for the others.
