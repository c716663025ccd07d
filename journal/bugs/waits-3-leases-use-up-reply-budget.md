# waits-3, pressure-7: leases use up the service's budget for large replies

**Found by** two model testers, on real processes of version 4.

**Symptom.** After an endpoint has failed for 15 s, no external call of the service is leased for over 5 minutes, and its updates with large replies fail.

**Cause.** The reply to a lease has a copy of its requests, and was retained like any outcome, once per attempt.

**Options.** A lease that returns only IDs changes the messages of workers of version 4. A budget of its own only moves the limit. Not retaining the reply at all makes the calls wait for the end of their lease whenever a worker resends its request to another member.

**Fix.** A reply above 1 KiB is a leaf of its block, but its record says `OutcomeWithheld`. A receipt of about 22 bytes per call lets a repetition of the request get the same reply from the stored requests, for up to 30 s and while all its calls are open. After that, and for a lookup, the answer is `Unknown(OutcomeWithheld)`, which contradicts nothing. Disks that refuse growth store no receipt, so leases now continue on full disks too.

**Test.** `retries_of_large_calls_use_no_retained_outcomes_and_a_repeated_lease_gets_its_calls` fails at its eleventh lease without the fix.

**Cost.** Each attempt of a large call writes its request once less.
