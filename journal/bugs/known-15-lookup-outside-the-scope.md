# known-15: a device reads an outcome outside its scope

Found by a model, as the tester "known". A read-only device with the scope `dev/weather` looked up the reply of another service.

## Cause

Neither a reference nor a request record names the service, so every lookup was admitted.

## Fix

The group records the service of each update that a device signs, as long as its outcome. A device's lookup gets a reply or a message only if that service is in its
scope, and otherwise `Unknown(OutcomeWithheld)`, or the mere reason of a rejection.

## Test

`identity::device_looks_up_only_outcomes_that_are_known_to_be_in_its_scope`.

## Cost

One more expiring entry per update of a device; its effect on throughput was not measured. A device can no longer look up the reply to a request of the account key:
that would need an entry for every request. [wires-2](wires-2-long-update-lookup-is-withheld.md) and [wires-7](wires-7-lookup-after-migration-is-withheld.md) were regressions of this fix.
