# J35: a restored permit allows a second initialization

**Found by** a model, in the [design of the deployment](fleet.md).

**Status.** Open. [Its script](../known-bugs/repro/restored_permit_loses_updates.py) is expected to fail.

**Trigger.** An operator restores `keys/` from before `ssc node init` on a host that lost its disk, and runs `ssc node init` without
`--replacement` while no member of the group answers. If the group is still in its first epoch, the member then votes without a rejoin
until a peer shows it a forgotten vote. Assumption A4 excludes this.

**Why it stays.** The files, the command and the silence of the peers equal those of a first initialization.

| Option | Why not |
|---|---|
| A member with an initial record rejoins if its group has certified blocks | A member that starts late could not complete a quorum, so one crash would halt a group with intact disks |
| The permit names its inode | Dealt host directories are copied to their hosts before the initialization |

After a handover such a key file lacks the share, so the member rejoins.
