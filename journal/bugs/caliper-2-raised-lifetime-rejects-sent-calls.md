# caliper-2: a raised request lifetime makes work of a backup count as new

**Found by** a model, as the tester "caliper".

**Symptom.** A backup held an upgrade and an update that waited for its drain. In the restored cluster, the operator raised `max_request_lifetime_ms`. Payouts that the old cluster had sent then got `Rejected`.

**Cause.** `Lineage::for_request` added the current limit to the time of a request, and compared that with a bound that includes the limit of the backup. A lowered limit made new requests count as old.

**Fix.** It adds the limit of the cluster's first registry, which is that of the backup.

**Test.** `changed_request_lifetime_does_not_change_which_requests_are_new`.

**Cost.** None.
