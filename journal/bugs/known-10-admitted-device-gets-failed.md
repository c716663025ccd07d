# known-10: an admitted device gets `Failed` for a payment that succeeded

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

Found by a model, as the tester "known". A second device retried a payment that awaited, and a withdrawal that would now lack funds. Both got `Failed`.

## Cause

Another device needed a trial that commits without an await, and the first signer needed no evidence at all
([known-8](known-8-lost-device-gets-its-reply.md)). "Undecided" was reported as a failure.

## Fix

One rule in `idempotency/device.rs`, for every device: its trial reaches the checks of the first update, and the service treats it like the other signers.
Otherwise the answer is `Unknown(OutcomeWithheld)`.

- *Reaching the checks.* The key records how often the first transaction called `get_device` and read a storage key that contains the device.
  No trial reaches a call after an await.
- *Equal treatment.* The reply and the calls equal those of the account key and of the first signer. Written values may differ, as they often record the device.
  A signer does not count if only the retrying device repeats the first update, or if the storage entries of the first signer have changed.
- *A decision that an await hides.* A trial that suspends is compared with those of up to three unknown devices. A byte of the continuation in which they agree,
  and the device does not, is a decision about the device.

Version 2 recorded no counts, so the first signers of its keys need not reach the checks. The keys of version 1 answer every device.

## What no rule can decide

A trial cannot make real calls, and cannot return to the state before the first update. So it may end before the refusal. Two cases remain in which a refused
device gets the outcome. Both need a method that calls `get_device` early and acts on it only after an await or a failing step:

- It consults the storage only then, and the first update counted no such lookup, or made it after the await.
- It refuses unknown devices, and the account key sent the first update.

## Rejected options

- Releasing the outcome to the first signer in any case gives a lost phone its reply.
- Comparing only replies and calls leaks if the refusal follows an await.
- Comparing written values or whole continuations withholds from every service that records the device.

These were rejected by reasoning, and not built.

## Test

`refused_devices::exactly_the_admitted_devices_get_the_outcome_of_a_method_that_checks_first` is seeded. The audit no longer accepts any withheld outcome.
`identity::withheld_outcome_has_its_own_status_in_the_command_line_the_client_and_the_gateway` and `identity.test.ts` cover the interfaces.

## Cost

A device's retry runs up to nine trials instead of three, if the module reads devices. The first signer now loses the outcome too if its trial ends before the
check, or if the method puts the device into a reply or a call.
