# Upgrading a running cluster

## Problem

Each of the three releases so far needed a stop of all replicas. `ssc registry activate` promised a rolling upgrade, but needed a
binary with the execution engines of two versions, and no release ever had one. A stop point that version 4 lacks cannot be added
later, so this had to be in version 4. The [rules](../crates/ssc-replica/src/membership.md#upgrades) make an upgrade a key rotation.
A new epoch is what keeps the votes of the old binary above the boundary from counting in the new one.

## Options

These were decided by reading, and only the chosen one was built.

| Question | Rejected | Chosen |
|---|---|---|
| Where the version of an epoch is recorded | In the update: a cancellation races with the handover, and groups apply the two in either order. In a new field of `Handover`: old certificates must keep verifying | In the certificate, as a constant reply root. Frozen blocks have no replies |
| How the next binary reaches the handover block | It replays the frozen blocks: it would have to decode the blocks and batches of the old version | It skips them. Its header for that block derives from the checkpoint and from fields that all descendants share |
| When the state freezes | At the last confirmation: the pause would include the flush of an unnamed earlier checkpoint | At the first block after it that can take a checkpoint. The group serves until then |
| When the checkpoint becomes durable | Before a header names it: that deletes the files which a lagging member can ask for, although the quorum may need that member | After a header has named it, as always. The handover follows 9 blocks later |
| Which block names it | The child of the freeze: the flush starts only after a commit, and after two view changes only a descendant can commit the freeze, so the group would deadlock | The ninth, as for any checkpoint |
| A member that is still flushing at the handover | It switches and syncs, which verifies all its tables | It finishes its own checkpoint first |
| Hosts with different builds of the next version | Only the command compares them: a binary can be replaced afterwards, and such members refuse each other with no way back | The update names the fingerprint, and each member repeats its trial |
| A move in progress | The next version converts it | The freeze waits for the batch, and further batches fail |
| A binary that is newer than its group | It executes the older binary: with keys that are only in `fallback-keys`, the two would start each other for ever | It asks the cluster, and then exits with an error |
| The release for tests | A patched copy of the tree: it compiles the workspace again, and cannot run beside version 4 in the simulator | A feature that only dev-dependencies enable, with the version as a value. It is thus no separate build: its log, table and wire formats are those of version 4 |

## Wrong guesses

- We expected that clients would ride out the restart, as they do a crash. With `fail_fast`, as in the gateway and the load generator, the declines of f + 1
  members end a request: 1 to 11 of 1,273 requests of one kind failed in each of three runs. A member sends the handover before it declines or closes, so a
  client now waits for up to 10 s after it has seen one.
- We expected the pause to stay below `acknowledgement_timeout_ms`. At load average 120 it did not, and other groups refused 29 and 64 of 1,274 chats. They now
  give a group whose upgrade is pending or recent 10 s more. In the same runs, the command refused because one member was catching up for a moment, so it now waits 20 s for that.
- The first measurements were too good. The code cache is keyed by the content of the binary, which the release for tests shares and a
  real one does not. The script now appends bytes to its copy, and the trial compiles the modules in use. Optimized code still comes only after the switch.
- A member that refuses a peer of another version at its hello never sends it the handover. The newer side now keeps that connection until the
  older one has the records and closes it.
- The frozen blocks were paced like any others, so the leader waited for batches that nobody executes. It now proposes them at once.

## The pause

The floor is the flush of one memtable with one merge step, 18 empty blocks, and the start of a process. None depends on the size of the state.

One group of 4 with 1.14 to 1.22 GB ran `beryl_peak.toml` at 1,500 operations/s (`experiments/rolling-upgrade/measure-pause`, profile `quick`).
Other jobs shared the 32 cores in all runs. The runs of the first two rows alternated, and those of the third ran later.
Times count from the freeze to the median member.

| Build | Load average | Handover, s | Serving, s | Slowest request, s | Refused of 45,222 |
|---|---|---|---|---|---|
| Paced frozen blocks, and modules compiled after the switch | 66, 95, 103 | 0.81, 1.46, 3.90 | 1.23, 2.03, 4.93 | 2.57, 4.91, 9.83 | 0, 0, 1,226 |
| Frozen blocks at once, and modules compiled in the trial | 97, 85, 121 | 0.29, 0.28, 0.57 | 0.79, 0.82, 1.24 | 1.88, 4.35, 3.50 | 0, 0, 0 |
| The same, under less load | 31, 48, 55 | 0.19, 0.09, 0.17 | 0.43, 0.38, 0.49 | 0.63, 0.75, 0.76 | 0, 0, 0 |

Only the first change can affect the time of the handover. The gain of the second was not measured by itself. Two earlier runs at load average 47, with the
code cache of the old binary, served after 0.62 and 1.04 s, and their slowest requests took 1.19 and 1.99 s. The faster one spent 0.26 s
frozen, 0.17 s in `exec`, 0.15 s opening the log and the state, and 0.5 s in two blocks with the backlog on empty caches. No run had a violation.

So the slowest request meets the target of 2 s at a load average of up to 55, and missed it in two of three runs at 85 and more. Next, the old binary
could trim its log before it switches, and the new one could load the table metadata before its first block.

## Checks

[The model](../experiments/rolling-upgrade/README.md) has no violation in its 269 states, and one for each of its four rules that is disabled.
It covers neither consensus nor the registry, which the simulator does.

In the simulator, seeds 0 to 159 of `groups_upgrade_to_a_release_with_other_rules` have no violation. Seeds 32 to 159 had 311 upgrades, 78 cancellations, 70 failed
trials, and 264 starts of the next binary without the last checkpoint. Of 32 seeds, these found each planted fault:

| Fault | Seeds |
|---|---|
| `release-without-trial` | 2 |
| `release-before-durable-checkpoint` | 1 |
| `release-during-move` | 5 |
| `release-from-earlier-state` | 11 |
| `release-executes-frozen-blocks` | 32 |
