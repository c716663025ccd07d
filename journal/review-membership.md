# Review of membership, the registry and the new pacing

A model that had written none of it read the changes to consensus, messaging and storage that added key generation,
handovers, the replicated registry, drain and recovery, standby members, inline log writes and the partitioned memtable.
It found no fork and no lost or repeated stream message with at most f faulty members per epoch.

## Fixed

| Finding | Cause | Fix | Test |
|---|---|---|---|
| A faulty group could stop the replicas of all groups with a higher index, also after their restart (P5) | A handover needed only the signature of its own group. It could list the key of another group's replica, which then did not find itself in the registry and exited. The duplicate key also made the operator commands refuse every update | A handover must follow an update that names its members | `a_handover_needs_an_update_that_names_its_members` |
| A faulty group could grow the history, the state and the history file of every replica without limit (P6) | The same: each handover takes up to 32 KiB | The same: an update allows one handover per group | The same, and `a_handover_ends_the_validity_of_the_old_key_for_slices` |
| Two chains of a faulty group hid all later records between correct replicas | A connection ignored every record after the first invalid one, and each new connection met that one again | Successors of an invalid record are skipped, and 8 failed verifications are allowed | `a_second_chain_of_a_faulty_group_does_not_hide_later_records` |
| They could also keep later records out of the state | A batch took the first 8 missing records, even if the state refused them all | It takes those that verify against the applied state | `records_of_a_second_chain_are_not_selected`, which covers the selection only |
| A restart could lose a key share | The key file was read before the data directory was locked. The earlier process could store a secret in between, which the new one later overwrote | It is read again under the lock | `key_file_is_read_after_the_earlier_process_has_exited` |
| `ssc dev` did not resume a directory with a replaced member | The exit of that member counted as a failure | It counts as stopped. It is still started, because it may be the only holder of the handover | `dev_resumes_a_directory_with_a_replaced_member` |

The stops and the growth in the first two rows follow from reading the code; the tests show that the records were accepted
and are now refused.

### Options for the authorization of handovers

| Option | Result |
|---|---|
| Refuse a key that another group has | It depends on the order of the records, and bounds nothing |
| Require `next_members` | A cancellation can overtake a handover, and the groups would then disagree for good |
| Require `epoch < version` | It bounds the history, but allows foreign keys |
| Require any earlier update that names the members | Chosen. The set of such updates only grows, so the order does not matter |

A key file holds the handovers of its group without their updates. The history applies those at once, and lists each as a
record only after its update, so that peers accept the order. An exported registry lacks the updates of the epochs at which
it starts, so it accepts one handover per group without them.

The cost: a group that cannot apply an update, because it has another one of that version or lacks the activated protocol
version, cannot follow the handovers that later updates authorize. Its streams from those groups pause.

## Fixed later

| Finding | Fix | Test |
|---|---|---|
| One dishonest operator key could split the registries, because two majorities can share just one key | The default threshold is above two thirds, and one that allows a single common signer is refused | `any_two_updates_have_at_least_two_common_signers` |
| One operator key could force a rejoin or drain a whole group | The replica counts equal commands up to the threshold, and refuses such a drain if too few peers serve | `a_restart_needs_a_threshold_of_the_operators`, `remote_drain_needs_a_threshold_of_operators_and_a_remaining_quorum` |

Letting one group order the updates would prevent a split with any number of dishonest keys, but that group's death would
block the update that repairs it or any other. A quorum of groups has the same fault in a cluster of one or two groups, and
needs a second consensus to release a version that two updates have half won. Without an orderer, 2t - n is the exact bound.
Its price is that 3 keys need all 3 signatures; 4 keys tolerate one dishonest and one lost key.

A signed certificate for a rejoin would need a nonce against replays and a file to carry between operators. Counting the
commands at the replica needs no new format, because each connection has already proved its key.

## Open

- **Two updates of one version** remain possible with 2t - n dishonest operator keys, which can be fewer than the threshold t.
- **Two chains of a faulty group.** An update that names a later epoch of that group is refused where the other chain is
  known, and so are all later updates. History files with different chains do not merge, so one must be deleted.
- **One operator key** can cancel a drain. Replicas that are asked to drain within one report interval do not see each other.
- **A data directory from an earlier epoch** yields a fresh safety record, because a crash just after the write of the key
  file looks the same. It is an unproven rollback in the sense of R4.

## Assumptions about libraries

| Assumption | Source |
|---|---|
| Commitments have prime order and are not the identity | `frost-ed25519` 3.0.0 checks both when it decodes a point |
| A proof of knowledge belongs to one session | **False:** `frost-core` 3.0.0 hashes only the identifier, the point and the nonce, so a member can replay the proof of an earlier holder of its index. It gains nothing while all members must confirm: 2f + 1 correct recipients determine its polynomial, or one complains. Review this before any caller uses `close_phase` to continue without a member |
| Summing commitments accepts an identity result | `sum_commitments` and `from_commitment` do not check the result |
| A low-order encryption key makes sealing fail, and leaks no share | `hpke` 0.15.3 refuses an all-zero shared secret |

The key file is replaced with a sync of the file, a rename and a sync of the directory, before any later action. A read with
`RWF_NOWAIT` that is short or unsupported falls back to a blocking read. The sources of `rustls` were not read again.

## Edited fault tests

None became less strict.

| Edit | Assessment |
|---|---|
| `old_disk_rejoins_before_it_votes` expects "the recovery has ended" | The same transition logs it. A forced rejoin does too, but the test sends none, and it still requires the view change |
| The tests in `faults.rs` count `connected_peers` | The old field included the replica itself, so each number is one lower |
| The simulator's signature checker is per epoch | Statements of different epochs cannot contradict each other. It now also checks the epoch of each header |
| The consensus checker forgets the votes of a member after a forced rejoin | Only the new tests of that operation call it |
| `metrics_are_served_on_loopback` was removed | It is no fault test; the end-to-end monitoring tests cover the new server |
| The transport test of a forged record expects version 2 | Edited in this review: its handover now needs an update. The forged update is version 3, and is still refused |
