# connectors-1: the retry of a running keyed update gets "expired and never ran"

Found by a model, as the tester "connectors". The tenth attempt of a suspended payment exited with 4, after the payer was debited.

## Cause

The group withdrew the retry without a record, because eight already waited. `Expired` was true of that request, but clients read it as a statement about the payment.
A full queue, full disks and an outage had the same effect.

## Fix

`qualify_expiry` is applied wherever the group answers an update with `Expired`, whatever kept it out. If the key is running, completed or held by a former state,
the answer is `Unknown(RetryExpired)`. So it is if the group cannot tell: an earlier request is still queued, or the service has moved. Clients correct their clocks by it
as by `Expired`. A lookup does not know the key and still describes one request, so `ssc call` says to keep the key.

## Test

`identity::expired_retry_of_a_used_key_is_not_certified_as_expired`.

## Cost

An expired keyed update takes a few reads. A first attempt that expires behind a queue is now unknown.
