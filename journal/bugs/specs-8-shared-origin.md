# specs-8, reports-10: `a-/b` and `a/-b` have one origin

**Found by** models, as the testers "specs" and "reports".

**Symptom.** A POST with a token to `dev--shop---api.DOMAIN`, the documented origin of `dev/shop-/api`, ran in `dev/shop/-api`.

**Cause.** A segment may start or end with a hyphen, so `---` has two readings.

**Fix.** A host with `---` names no service.

**Test.** `origin_of_a_name_reaches_no_other_service` tries all names of up to 8 characters from `a`, `-` and `/`. It failed before.

**Cost.** A name with `/-` loses its origin, and keeps its path under `/v1/http/`. Leaving it that origin would keep sending it the requests that are
meant for the other name.
