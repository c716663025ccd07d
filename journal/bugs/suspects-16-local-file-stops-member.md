# suspects-16, suspects-17, suspects-18: the key file and its fallback stop a member, or hide a rollback

**Found by** a model, as the tester "suspects", from recorded-18, recorded-19 and recorded-12.

**Symptom.** Members with a read-only `keys/` exited at a restart and at the switch of an upgrade, and members with a read-only data directory at their
next new file (suspects-16). One flipped bit in `fallback-keys` kept a member from starting (suspects-17). Two members whose handover was only in
`fallback-keys` were rolled back, voted without a rejoin, and the group lost an update (suspects-18).

**Cause.** The start demanded a write that only a key generation needs. The fallback counted as the only source of a handover, although that is a public
record. And nothing compared the key generation in the key file with the end of the log.

**Fix.** Opening the key file cannot fail any more; the replica retries the write, and `ssc status` warns. A data directory that becomes read-only
halts the replica like a full one. A key file that is older than the log gets its handovers from the registry, so nothing depends on the fallback alone. A damaged
history file is fetched again too. A member stores a secret only once its log durably has the start of that attempt. So a log that ends earlier was rolled back, and the member rejoins.
So does one whose share was [overwritten](suspects-9-ended-shares-stay.md) without a handover.

| Other option | Why not |
|---|---|
| A fallback with only the public handovers | It needs no encryption, but version 5 must decrypt the files of version 4 anyway. A recovered share would live in memory only |
| Moving the log aside if the fallback is damaged | It discards a valid safety record, so more than f such members would halt the group |
| A rejoin whenever a member starts with a secret and finds the handover done | A power loss of the whole group at a handover would need an operator, within the assumptions |

**Limit.** If the key file cannot even be overwritten, a copy of the data directory from within the key generation is still undetected. Both stores then equal those of
a member that was down, which must vote at once.

**Tests.** `replica_needs_a_writable_data_directory_and_reports_an_irreplaceable_key_file`, which replaces the test of the refusal,
`replica_waits_while_its_data_directory_is_read_only`, `member_with_damaged_copies_of_its_handover_starts_without_an_operator` and
`a_key_file_without_its_handover_exposes_an_older_disk`. The simulator no longer wipes a member with a damaged fallback, as it did since seed 1190.

**Cost.** One log write per attempt of a key generation. After a lossy recovery to before a cancelled key generation, members rejoin at each restart until the group has passed that height.
