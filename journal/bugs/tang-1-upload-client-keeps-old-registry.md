# tang-1: After all members were replaced, one large response stops a worker's reports

**Found by** a model, as the tester "tang". It was a regression of an [unreleased fix](ferrule-5-small-reports-wait-behind-large-ones.md).

**Symptom.** After the replacement of all members, a response of 10 KB and all later calls of its service ended as `Failed`.

**Cause.** The client for large reports has its own registry history, and learns no record while it has no connection.

**Fix.** Before each large report, it merges the history of the client that leases.

**Test.** `client_of_large_reports_gets_the_registry_records_of_the_lease_client`.

**Cost.** One comparison of two histories per large report.
