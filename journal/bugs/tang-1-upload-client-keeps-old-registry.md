# tang-1: After all members were replaced, one large response stops a worker's reports

**Found by** a model, as the tester "tang". It was a regression of an [unreleased fix](ferrule-5-small-reports-wait-behind-large-ones.md).

**Symptom.** After the replacement of all members, a response of 10 KB and all later calls of its service ended as `Failed`.

**Cause.** The client for large reports has its own registry history, and learns no record while it has no connection.

**Fix.** At first, it merged the history of the client that leases before each large report. That client can be idle too, so
[caliper-5](caliper-5-idle-worker-keeps-old-members.md) replaced the merge and its test with one shared history.

**Test.** `all_clients_share_the_registry_history_of_the_lease_client`.
