# specs-6: a resumed download joins two versions

**Found by** a model, as the tester "specs".

**Symptom.** `Range` with a false `If-Unmodified-Since` got status 206 and the rest of a new body.

**Cause.** The gateway evaluated the range, but not that condition.

**Fix.** Without `If-Match`, a false date gives 412, and any other such header disables the range. A date has a resolution of one second, so it never
validates, as for `If-Range`.

**Test.** `conditions_select_the_status_and_the_bytes` failed before.

**Cost.** Only a body with an `ETag` can be resumed.
