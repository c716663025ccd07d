# pressure-3: one client stalls all large downloads from a group

**Found by** a model, as the tester "pressure".

**Symptom.** Beside 200 downloads from an expensive service, a download of 4 MiB from another service took 14 s instead of 0.05 s.

**Cause.** All chunks of a group waited for its 6 permits in one queue, and kept the permit between retries.

**Fix.** A chunk first needs one of 4 permits of its address and of its service, and holds that of the group only during a query.

**Test.** `downloads_of_one_client_or_of_one_service_leave_permits_for_others` tests the new queues. The failure before the fix was seen only with the
tester's script.

**Cost.** One address or one service gets 4 concurrent chunks from a group, instead of 6.
