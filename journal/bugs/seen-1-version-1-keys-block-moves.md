# seen-1: idempotency keys of version 1 block moves

Found by a model, in a user journey. The same change fixes [backup-7](backup-7-move-drops-version-1-keys.md).

## How it showed

For a day after a migration, `ssc service move` and `ssc cluster grow` failed with "idempotency keys from before the migration".

## Cause

Version 1 stored only a digest of account, service name and key. The migration keeps such *unassigned* keys in the group, and a move
copied only the key range of its service. It refused instead, by a record per name that an imported service lacked.

## Fix

Invariant: the group of a name holds all unassigned keys of each group that the name has left.
A move sends them after the other pages, with their remaining lifetimes, and hands off only after their receipt. The service keeps
its provenance. The keys of other services match nothing, because a digest covers the name.

An export is incomplete if the service has `unassigned_key_time`, and an unassigned key of its group has not expired.

## Test

`migration::live::version_1_keys::keys_follow_their_services_through_moves_and_a_growth` retries all keys after an import, a growth and
each of a seeded sequence of moves. It migrates directly and through version 2, and fails if a move sends no unassigned keys.

## Cost

Until the keys expire, each move copies all unassigned keys of its source once. They pass the disk check of the destination, but only the
service's own count against `max_idempotency_bytes` there. Their retention does not stop while a handoff is in flight.

An export still needs `--allow-incomplete`, now until the last unassigned key of the group expires. A file with all of them would disclose the
replies of other services.
