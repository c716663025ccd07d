# connectors-14: `submit` and `lookup` of a stored request for an added group fail while any unrelated group is down

**Status.** Open. No fix has been tried. [submit_needs_unrelated_group.mjs](../known-bugs/connectors/submit_needs_unrelated_group.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (an earlier lead; after 5 minutes the outcome is lost for good). Promises: G8, P5.
- Steps: export the keys of 2 groups; add a third and move a service there; store an update; kill the group that never hosted the service; submit from a new client.
- Expected: the recorded reply; a query of the same client works. Got: `UnknownOutcomeError`, "not all groups certify the key of group 2". Control (no outage): passes.
- Cause: clients/typescript/src/added_groups.ts:53 (`learnStoredGroup`) needs every exported group, although the request names its service.
