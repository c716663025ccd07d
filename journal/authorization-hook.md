# An authorization hook instead of trial runs

**Problem.** A retry with an idempotency key does not run its method, so a check of the device in that method did not protect the stored outcome.
Version 3 ran the method as up to six signers, discarded the transactions, and compared their reads. Eight bugs stayed open, most with a pair of methods
that have identical trials and opposite intentions. In a fault run of 39,507 updates, valid devices got `withheld` 5,777 times.

**Invariant.** The service states whom it admits, and the group never infers it.

| Option | Result |
|---|---|
| More evidence from trials | Cannot converge: see the tables of [devices-6](bugs/devices-6-device-list-discloses-reply.md) and [relay-1](bugs/relay-1-error-of-admitted-device-frees-key.md) |
| Only the first signer gets the outcome | A revoked phone keeps it, and a second device cannot finish a payment |
| A list of revoked devices in the platform | Covers neither sessions, allow lists nor limits per device, and every group would need it |
| A hook | Chosen. It replaces 823 lines of trials. [An earlier decision](identity.md) dismissed it because it leaves deployed services open; they now fail closed instead |

[identity.md](../docs/identity.md#authorization) has the rules.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| The hook refuses the account key, whose idempotency key exists | It gets the outcome | "A refused update is withheld" and "the account key gets every outcome" conflict here. It can look up the outcome anyway, and `withheld` tells users to ask with it |
| Which module decides about an old key | The current one | No record needs a conversion, and the keys of version 1, which name no device, are covered like all others |
| A device retries after a deletion | `Failed`, whatever its argument | No hook can admit it, and `IdempotencyKeyReused` would let it test guesses |
| Another device looks up a rejected request | It gets the reason without the message | `withheld` would say that the request has run |
| When a lookup becomes open to other devices | When the update runs on a module that ignores devices | Until then the record names its signer, so every other path fails closed |
| A retry that waits, and whose device is then revoked | It gets the outcome | Like a running first update, it was admitted |
| Threads | A worker runs the hook with the transaction, and the block adopts both | A serial hook discards the speculations of the service's whole turn |

## Cost

A module without a hook, such as each of Beryl, pays no fuel. The hook of the test service uses 1,375 fuel to admit the account key, and 3,550 for a device,
with one storage read and one decoded parameter. The lookup of an idempotency key alone costs 8,000.

**Wrong guess.** The fuel of a hook and its query were simply added. A query that exhausted the first pass then exceeded that limit, counted as a long one, and used up
the share of the second pass. `expensive_queries_do_not_displace_cheap_ones` caught that.

## Tests

They are in `authorization` of `ssc-execution`. `every_answer_follows_from_the_hook_and_the_key` compares random blocks with a model, across upgrades, moves and imports.
It replaces the generated methods of the trials, whose shapes no longer matter. The simulator checks the rules under faults, as `Authorization`.

A check inside a method no longer counts, so each earlier reproduction has a case with the same check in the hook:

| Bug or reproduction | Test |
|---|---|
| devices-6, device-guess; known-8 (`refused_device_reads_outcome.py`) | `retry_of_a_revoked_device_is_withheld_whatever_its_argument`, `key_of_a_former_state_is_neither_denied_nor_open_to_guesses` |
| relay-2; known-9 (`refused_device_occupies_key.py`) | `refused_update_is_rejected_and_leaves_its_key_to_an_admitted_device`, in which one refusal is logged |
| relay-1 | `error_of_an_admitted_device_keeps_its_key` |
| kiosk-2, badge-1, retries-3, keys-2; known-10 (`admitted_device_outcome_withheld.py`) | `every_admitted_device_and_even_a_refused_account_key_get_the_stored_outcome` |
| keys-1, relay-3 | `expired_session_withholds_the_outcome` |
| device-quota | `refusals_use_no_key_quota` |
| Keys of version 1 answered every device; backup-5 (`migrated_key_fails_for_same_device.py`) | `hook_covers_the_keys_of_every_earlier_protocol_version`. Before the service has a hook: `module_that_reads_devices_without_a_hook_withholds_every_retry_until_it_gets_one` |

The reproductions about scopes, expiries and wrong clocks (`lookup_outside_scope.py`, `delegation_outlasts_expiry.py`, `delegation_wrong_clock.mjs`) keep their results.

**Limit.** In a deployed module that calls `get_device()` without a hook, a refusal is an ordinary reply and keeps its key.

## Model review

A model that did not write the hook read it against the rules, and ran it on two groups of four replica processes.

| Finding | Correction |
|---|---|
| `get_parameter` returned `None` for a misspelled or renamed parameter, so the manual's limit on `amount` would admit every amount | It panics if no method has the parameter, which refuses the request (`parameter_that_no_method_has_refuses_the_request`) |
| Full disks failed the move of a service with idempotency keys | [Their rewrite is paced](bugs/transit-2-retained-keys-expire.md) |
| The model test had no resends and lookups, and the case of a stored `Failed` was lost with the trials | The model has both; `failure_keeps_its_key_and_is_withheld_from_a_refused_device` |

The fault run took 240 s. It had 24 kills and pauses of leaders and 8 of whole groups, 4,109 revocations and readmissions, 209 deployments that could add, change or remove
a hook, 95 move commands, 76 pauses of services, 68 imports and 32 deletions.

| Checked | Count | Violations |
|---|---|---|
| A keyed update of a valid device is neither withheld nor refused by the hook | 137,285 | 0 |
| An update, query, public query or subscription between two changes of a policy follows that policy | 56,083 | 0 |
| A resend or lookup gets the recorded outcome, and another device does not | 30,823 | 0 |

No update ran twice or for a refused device. A module of version 3 that calls `get_device()` withheld 8,697 of 12,692 further keyed updates of valid devices, as documented for
their retries, and none after its upgrade to a hook. With a planted hook that decides by the time, the checker reported 388 withheld outcomes and 960 forbidden runs.
For 1,080 well-formed and malformed arguments, with defaults, nulls, renames and maps, the hook never read another value than its method, except under the misspelled name.

**Wrong guess.** The first run reported disclosed outcomes of the old module. The compiler had removed its unused `get_device()`, so it rightly counted as a service that ignores devices.
