# Simulator

## Problem

The first 9,000 seeds found no violation. That says little until the simulator is shown to notice faults, so faults were
planted in the production code, one at a time.

## Planted faults

The first version missed 8 of 17. Its adversaries were rarely leaders, never forged slices inside their own batches,
and never proposed a stale parent; its checks waited for a fork instead of checking the signatures that lead to one.
The table shows the results before and after those additions.

| Planted fault | First version, up to 200 seeds | Now: failing seed and check |
|---|---|---|
| No `fsync` of the log | Found | 1, `Liveness` |
| Votes and timeouts sent before they are durable | Found | 7, `Recovery` |
| Votes and shares after a timeout | Found | 1, `Recovery` |
| A timeout omits the prepared lock | Missed | 2, `Recovery` |
| A first block may extend a parent below the highest lock | Missed | 2, `Agreement` |
| Block time is not checked | Missed | 262, `BlockTime` |
| A wiped replica does not recover, and rollback detection is off | Not tried | 173, `Recovery` |
| An executed fork is not rolled back | Found | 12, `Agreement` |
| The accumulator of a slice is not checked | Missed | 1, `ExactlyOnce` |
| The overlap of a slice is inducted again | Found | 17, `ExactlyOnce` |
| Overdue streams are not probed | Found | 11, `Liveness` |
| A pending request is accepted again | Found | 0, `ExactlyOnce` |
| An executed request is certified as expired | Found | 0, `ExactlyOnce` |
| Queued calls run in reverse order | Found | 0, `Order` |

Four were not found in up to a minute of seeds each:

- A wiped replica that does not recover is caught by rollback detection, when a peer shows its earlier vote.
- Without rollback detection alone, a rolled-back replica is just one of the f faults.
- The safety record's "votes increase" and "first vote of a view" rules, each removed alone, are also enforced by the volatile
  rank of the last proposal. Breaking them takes a restart within a view and a second proposal from its leader, which no
  adversary aims for yet.

### Kept as patches

`scripts/plant-faults` now repeats this for 25 faults; `crates/ssc-sim/src/simulator.md` has the results. Patches keep the faults out of the
production code, at 4 to 6 s of rebuilding each.

| Fault | Problem | Change |
|---|---|---|
| Unverified sync chunk | Missed in 300 seeds, and in 600 with a check of the state files. The forger altered the chunk list first, so it was hardly ever asked for a chunk. | The forger mostly leaves chunk lists alone, and state files are checked against their names: seed 98 |
| Unverified slice key | No adversary signed with its own key. | `SliceForger` signs false acknowledgements. It is still the slowest to find, because a false acknowledgement harms only a message that has not been pulled: seed 371 |
| Leaked credit | Noticed only as a divergence after a restart. | Convergence requires that no credit is in use: seed 0 |
| Decreasing lock | Missed in 300 seeds, because the patch removed only one of two checks. | The patch removes both: seed 2 |

The first run seemed to catch six different faults at seed 17. That seed failed without any fault, through a divergence in
replay that was fixed separately. The script's last step, which reruns the failing seeds without a patch, exposed it.

## Bugs found

| Bug | Effect | Now covered by |
|---|---|---|
| The stream exchange did not run during a state sync or repair, so its deadline stayed due | A whole core busy | The check for spinning |
| A rejoined replica reported that it served before the end of its recovery was durable | After a crash it recovered again. If the next replica had been wiped meanwhile, the group halted | The check that an intact disk never recovers |
| The wait before fetching a batch followed a latency that includes that wait | An origin that sent different batches to each peer lengthened it with every block, to about 1 s; one seed took 90 s to drain | No check fails; the list of slowest recoveries showed it. The wait is now at most 50 ms |
| A peer's block height overflowed in a request for batches | A panic in builds with overflow checks | `Fuzzer` |
| State sync reused a partial file whose `fdatasync` had failed before a restart. Linux marks such pages as clean, so they passed verification, and the next `fdatasync` succeeded without writing them | A power loss corrupted a published state file, which the replica then had to fetch again. Seed 23821 at `8d8f804`, one in 99,840. Reused chunks are now written again, as the tail of the log is | `files_that_are_resumed_after_a_failed_fsync_survive_a_power_loss` |

### Ranges that seemed to hang

A run of 420 ranges of 240 seeds at `8d8f804`, each on its own machine, had no report for four ranges: 4560..4800,
6960..7200, 12480..12720 and 75120..75360. None of their seeds hangs. On a loaded AMD EPYC host all 960 pass, the slowest
in 2.0 s, and each range takes 72 to 103 s of CPU. The same binary reproduces the trace digest of a range that had finished.
The other 416 ranges took 53 to 132 s, with a median of 87 s, and the last of them ended about when the reports were
collected, so the four were most likely the tail of that distribution.

## Speed

About 0.3 s of CPU per seed, for about 190 blocks and 9 simulated seconds. The profile is flat, and curve arithmetic is its
largest part. Signatures stay real so that forgeries meet the production checks.

## A checkpoint without a certificate

Of 99,840 seeds at `8d8f804`, four ended with one member catching up for ever. In the two that were traced (44708 and
66081), its peers answered that the block was trimmed, but the newest certificate that any of them held named a
checkpoint below that block. They had made a newer checkpoint durable as soon as they applied the header that named it,
and a power loss then took that header's certificate from the unsynced end of every log. After the restart they trimmed
up to a checkpoint that nobody could prove. A new block would have repaired this, but the group needed the lagging
member for its quorum. The jobs of the state tree now wait until that certificate is durable.

With both fixes, seeds 0..100800 at `3e20c68` had no violation.

## After membership changes

Of 39,000 seeds at `ac5733d`, one failed, without a violation of safety. In seed 22157 a replacement never finished. A member
held an uncertified batch with a key generation message, which the faulty leader never ordered, and took it for its pending
message in every later attempt. It now counts only a message that is valid in the current step. The first guess, that the peers
had dropped the batch, was wrong: broadcasting it again changed nothing. Such a batch still stays in the pool, and makes its
member report a lost quorum between blocks while that leader lasts.

Three further ranges of 200 seeds timed out because of one slow seed each. Seeds 10387 and 36121 pass, in 57 s and 268 s. Seed
12805 did not finish in 280 s; its scenario cuts the power of the cluster about 60 times per simulated second, and each restart
compiles modules again.
