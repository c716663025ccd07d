# transit-2: the idempotency keys of a retained batch expire while no client can retry

**Found by** a model, as the tester "transit".

**Symptom.** A destination stopped during a handoff for longer than the retention, and was rolled back. The source took the service back, and a retry ran again.

**Cause.** Only the copies in the destination had staged expiries. The retained keys aged with the served time of the source.

**First fix.** From the block of the handoff on, the source stages the retained keys with the lifetimes that they had then, one page per block (`moving/key_expiry.rs`).
The confirmation stops that. A reinstallation resumes their retention, and renews the records of former states.

**Test.** `retention_of_keys_stops_until_the_source_has_reinstalled_their_service` in `ssc-execution`.

**Cost.** The source rewrites up to 2,048 keys per block until the confirmation.

## Keys that expired before their page

The first fix still lost a key that expired between the handoff and the staging of its page. With 9,000 keys and a retention of 1.5 s, 5,076 updates ran twice.

| Option | Result |
|---|---|
| Stage all keys in the block of the handoff | That block has no bound |
| Stop the time of the state tree until the staging ends | On full disks the staging waits for the space that expiries free |
| Stage before the handoff | Chosen. A key then expires only while its service answers retries |

The source stages before its offer, so the copy does not send those writes again, and before the handoff it stages the services that have joined since.
A key that completes meanwhile is written as staged. A batch that fails or restarts continues the retention.

**Tests.** `source_retains_more_keys_than_it_can_stage_within_their_lifetime` and `retention_of_keys_stops_during_a_move_and_continues_after_its_failure`.

**Cost.** The offer waits one block per 2,048 keys, and keys live longer by the duration of the move.
`max_idempotency_bytes` counts them only for the retention period, so during a move that waits for longer, only the disks bound them.

**Wrong guess.** The staging first needed 2 MiB of free space, and otherwise failed a move with more than about 60 keys. But a move is a remedy for full disks, and
the keys of a failed move did not expire while the disks stayed full. The conversion does not grow the live state, so it is now paced like small overwrites and never refused.
12 MB of keys leave a full disk of 28 MiB in about 2,000 blocks (`service_leaves_full_disks_with_all_its_idempotency_keys`).
