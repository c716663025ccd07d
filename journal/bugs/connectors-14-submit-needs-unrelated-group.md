# connectors-14: `submit` and `lookup` of a stored request for an added group fail while any unrelated group is down

**Found by** a model, as the tester "connectors".

**Symptom.** In TypeScript, `submit` and `lookup` of a stored request for an added group failed while an unrelated group was down.

**Cause.** Every exported group had to certify the key of the added one.

**Fix.** The client reads the service from the request, and asks the group to which that hashes, which could answer for it anyway.

**Test.** "a stored request for an added group" in `clients/typescript/test/recovery.test.ts`.

**Cost.** None. No attempt failed.
