# known-11: a keyed payment runs twice after a deletion or a replacing import

Found by a model, as the tester "known". A wallet paid a shop, and was replaced by an earlier export, or deleted and created again. The retry paid again.

## Cause

Keys were erased with their service ID, while their effects in other services remained.

## Fix

Invariant: a key that had an effect does not run again under its service's name during its retention.

A deleted service that has keys becomes a *former state* of its name (`idempotency/former.rs`). Its erasure deletes the keys without effects and those that the
successor has imported, and drops outcomes above 128 bytes. A key that only a former state holds gets `Failed` with `Aborted` and `has_committed`, also while the name is free.
Running again if the update made no call would be wrong: a timer or a later update may have paid from its writes.

A former state moves as a member of the batch. The handoff waits until its invocations are aborted and its keys are copied.

## Test

In `lifecycle::continuation`: the seeded `key_with_an_effect_runs_once_across_deletions_imports_and_moves`, and
`move_of_slots_carries_more_former_states_than_a_batch_and_those_that_lived_for_one_block`. The simulator checks the key of each replaced service.

## Cost

Repeating discarded work needs a new key. A former key counts up to 256 bytes until it expires. Each new key costs one more read, and 8,000 fuel of the block per
former state of its name. A name with over 8,192 former states cannot move until some expire. Exports hold no former keys, and those that version 2 erased stay lost.
