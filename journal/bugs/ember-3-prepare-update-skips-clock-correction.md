# `prepareUpdate` reports a valid delegation as expired

- **Found by:** the model tester "ember". It is a regression of 675a20a6.
- **Symptom:** the device's clock is 2 hours ahead, the delegation lasts 1 hour, and the only gateway is down for 1 s. `prepareUpdate` throws `DelegationExpiredError`.
- **Cause:** `isOptional` also applied to `refreshCorrection`, which ended after one failed attempt per gateway. `signOperation` then used the uncorrected clock.
- **Fix:** the correction is optional only if the delegation is timely by the client's clock. Otherwise it is retried until `timeoutMs`.
- **Cost:** an offline client whose delegation has really expired gets the error only after `timeoutMs`. An outage that outlasts `timeoutMs` still leaves the clock uncorrected.
- **Test:** "prepareUpdate retries the clock correction if the delegation seems expired" in `clients/typescript/test/faulty_gateways.test.ts`.
