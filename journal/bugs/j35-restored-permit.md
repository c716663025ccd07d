# j35: a restored permit allowed a second initialization

**Found by** a model, in the [design of the deployment](../fleet.md).

**Symptom.** An operator restored `keys/` from before `ssc node init` on a host that had lost its disk, and ran `ssc node init` while no
peer answered. The member then voted without a rejoin.

**Cause.** The files, the command and the silence of the peers equal those of a first initialization, so only a peer can expose the member.
A peer kept its votes in memory, and after a restart knew only those in its newest lock.

**Fix.** The log keeps the highest vote of each member in the locks of the current epoch, also across a trim. The answer to the probe of the
member holds that vote, so it recovers. The same exposes an old copy of a disk.

**Test.** `restarted_peers_prove_the_votes_of_a_member_that_is_initialized_again` in `ssc-replica` failed before.
The model check forks the log if a peer keeps only its newest lock.

**Cost.** About 110 bytes per member in each trim. If none of the 2f peers that answer has a vote of the member, it still counts as one of
the f faults, so assumption A4 stays. Two options were rejected. A rejoin of every member that starts late would let one crash halt a group
with intact disks. A permit that names its inode fails because dealt directories are copied to their hosts.
