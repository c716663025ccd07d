# Review of moves, growth, backups and the execution changes

A model that had written none of the code read the changes from `a565da2` to `e053599` against the promises. Each fixed finding
has a test that fails without its fix. The other findings come from reading alone.

## Findings

| Severity | Finding | State |
|---|---|---|
| High | Copied idempotency keys aged in the destination while the source was down. After an outage of two days during a move, a retry ran twice | Fixed. The source restarts the copy after an outage |
| Medium | `get_time_ms()` decreased across a move, by the clock skew of two groups or by the lead that wrong clocks had left | Fixed. See below |
| Medium | A Rust subscription asked the original group of its service for every lease, so it stalled while that group had no quorum. `ssc logs --follow` did the same | Fixed. Only the subscription has a test |
| Low | Copied keys also age while a certified handoff cannot be pulled. They still last for their retention in wall time | [Fixed](moving-services.md#keys-and-calls-in-transit) |
| Low | A group with more than f Byzantine members can send unlimited fragments of a move message, and fences that a hold stores | Open |
| Low | An offer does not count queued calls. A destination with nearly full disks fails those of a paused service with `StorageFull` | [Fixed](moving-services.md#keys-and-calls-in-transit) |
| Low | A revoked backup key can sign an index that omits its revocation, and so choose an inconsistent cut. It needs write access to the store. `verify` detects that cut, and `restore` does not | [Fixed](backup.md#event-indices-and-the-cut-in-a-restore) |
| Low | A member whose last block had clocks that were ahead counts as forked if the log is trimmed and the group's last block has an earlier time. It rejoins only once the group certifies without it | Open |
| Note | A late proof of a forgotten vote no longer always starts a recovery, which [deviates](rollbacks.md) from R4. The rolled-back member then counts as one of the f faults | Accepted |

No fault was found in the order and exactly-once delivery of calls across moves, the cut of a backup, the chunks of request records, write
sets on other threads, the adoption of speculations, the release of outcomes to devices, path metering or write barriers. The planner
of `rebalance`, the key generation of growth, the table index and the SDK's macros and strict decoder were not read.

## The time of a moved service

| Option | Verdict |
|---|---|
| Let it decrease | No. Services subtract times and use them as keys, and a sleep ends early |
| Advance the timer time of the destination by any amount | No. A move would fire the timers of other services days early |
| A lead per service | No. Services pass times to each other, and every timer would need a conversion |
| Advance it by at most 15 s, and otherwise refuse the offer | Chosen. A group that has started with wrong clocks cannot move services to a correct group until its lead has passed, which also delays growth |

## Edited fault tests

| Test | Compared with `a565da2` |
|---|---|
| The random execution test, the full-disk case, the sync on a slow link, the reset and differential tests of the runtime | Stricter |
| The nonce tests of consensus, the planted faults, and requests for a wrong group, which now expect `Moved` | As strict |
| The end of an outcome's retention | 7 ms looser, because expiries are rounded |
| `refused_devices` | Stricter about leaks. It no longer expects a second device to get the reply of a payment that emptied its account |
| The checker of the audit | It let any second device get a withheld outcome. It now allows that only if the update sleeps or transfers. A one-way transfer counts too, because the audit cannot see whether the trial could send it |
| The repair after a rollback | It no longer expects a warning about an unreachable member. A new test lets that member rejoin |
| The simulator | The fixed seeds draw other scenarios. Moved services were exempt from the isolation check; now only updates of those whose original group or a permitted destination is down are. Runs that move slots made no exports; now they restart a cancelled import. The stream delay is not checked if both services end in one group. Clock steps come only after all moves |
| The write throttle | It expects 280 ms instead of 320 ms, after a cap of its safety margin |
| Timers across moves, which is newer than that commit | This review replaced its move back to a group that is a day behind by a move to one that is further ahead |

## Second reading

Another model compared these edits with the tests of `8abe893`.

| Edit | Verdict |
|---|---|
| The network of the sync tests | As strict. Without a disk rate, each job still ends in its own tick |
| The test of a slow sync under a lease was replaced | Looser without cause, so it is restored. It passes unchanged, and fetches 102% and 104% of the state against its bound of 200% |
| A fetch bound of 250% on the slowest link | Justified. That case is new, and flushes take 19 of its 25 kB/s. It fetches 221%, so the bound is now 230%; at 40 kB/s it fetches 127%, with a bound of 135% |
| An adversary of the simulator may stop with `AbandonedHistory` | Justified. The exit needs 2f + 1 forked members, and remains a violation for an honest replica |
