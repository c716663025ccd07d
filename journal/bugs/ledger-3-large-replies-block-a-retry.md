# ledger-3: large replies of other services block the retry of a completed update

Found by a model, as the tester "ledger". The retry of an update with a reply of 2 kB ended as "expired and never ran", while new updates with larger replies succeeded.

## Cause

A retry got its copy of a large outcome only while all large replies together used less than half of their bound.

## Fix

Beyond that half, the copy counts against the share of its service, so it fits whenever the reply of a new update would. If it does not,
[connectors-1](connectors-1-keyed-retry-expires.md) makes the outcome unknown.

## Test

`identity::large_replies_of_other_services_do_not_block_a_retry`.

## Cost

Retries can then use the share of their own service.
