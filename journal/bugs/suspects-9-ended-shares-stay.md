# suspects-9, topology-4: ended key shares stay on disk, and nothing reports it

**Found by** models, as the testers "suspects" and "topology".

**Symptom.** A rotation and a shrink succeeded while 3 or 4 of 4 key files in read-only directories kept their shares (suspects-9). A member with a full
disk kept its share and kept running after it was replaced, dropped or retired (topology-4).

**Cause.** The only way to erase was to replace the file, which needs its directory and free space. A retired member exited at the failure of its history file, before the erasure.
The wait for disk space did not follow the registry.

**Fix.** If the file cannot be replaced, the replica overwrites the secret in place, and turns its table into comments. `fallback-keys` is first encrypted
for that content too. Every halted node follows the registry, and a member that leaves also deletes its fallback. If even the overwrite fails, the new
admin command `GetKeyFileStatus` lets `ssc status` and the command name the member. A retired member can report nothing, so `ssc cluster shrink` asks before the
retirement, and waits while more than f members could not erase.

The first idea was to zero the digits of the share. But after an upgrade, the service manager still starts the binary of version 4, which must parse the file
before it executes the next one. Comments are valid in every release, and the changed bytes of a share lie in the first sector.

**Tests.** `irreplaceable_file_loses_its_ended_secrets_and_still_opens_the_fallback`, `removed_member_erases_an_irreplaceable_file_and_its_fallback`,
`dropped_members_with_full_disks_erase_their_shares_and_exit`, and the warnings in `group_serves_and_restarts_if_its_key_files_fail_after_the_last_confirmation`.

**Cost.** `ssc status` sends one more request to each replica. A replaced or dropped member with a read-only file reports its share only in its exit message; such members are fewer than a quorum.
