# known-16: a delegation works past its expiry after a forward step of the clocks

Found by a model, as the tester "known". After the replicas' clocks stepped by 24 hours, a delegation of one hour still worked.

## Cause

Delegations expired only by block time, which ignores a step until it is confirmed.

## Fix

A delegation must also be valid by the newest wall clock reading. Otherwise the request is rejected with `NotAuthorized`. The rejection of an update is recorded, so it
stays true if the clocks return.

## Test

`clock::delegation_expires_by_a_forward_step_that_block_time_ignores`.

## Cost

While a quorum's clocks are wrongly ahead, delegations that end within the error are refused. A subscription keeps its current lease.
