# waits-6: after the reserve of the disks, all HTTP updates get 429

**Found by** a model tester, on real processes of version 4.

**Symptom.** Once the reserve has run out, an anonymous update is refused although it stores nothing new, while a signed one runs.

**Cause.** Anonymous updates may use half of the bound on retained outcomes. After the reserve, that bound is their present size plus an allowance, and half of that sum is below the present size.

**Fix.** They get the present size plus half of the allowance. The same check decides whether a moved service answers `Moved`.

**Test.** `anonymous_updates_have_half_of_the_allowance_beyond_the_retained_outcomes` gets `HttpQuotaExceeded` without it.

**Cost.** None. Signed requests keep the other half of the allowance.
