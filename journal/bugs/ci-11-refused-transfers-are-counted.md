# ci-11: the live migration tests count refused transfers

**Found by** a model, in a run of the suite at a load average of 300.

**Symptom.** Two tests found other balances than they expected, with the right sum.

**Cause.** By reading: the load counted each certified outcome as a transfer, also a refusal after a late acknowledgement.

**Fix.** It counts only replies with `Ok`.

**Test.** Those tests. The failure was not reproduced.

**Cost.** None.
