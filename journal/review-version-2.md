# Review of version 2

A model that wrote none of the code read the changes of version 2 against the promises and the rules of consensus, keys,
restart and storage. It looked for wrong answers, divergence, unbounded memory, and inputs that end or stall a replica.
Everything here is model-reviewed only.

## Defects

Each of the first three has a test that failed before its fix.

| Defect | Cause | Fix |
|---|---|---|
| With several threads, an update that wrote a value above 4 KiB, followed by a scan in the same turn, ended the replica | A worker applies its writes to the row cache. A page holds only the length of a large value and reads it from the state tree, which gets it at the end of the turn | An exact run first restores those rows |
| After a rollback, an imported service could read its storage as empty, so the replica diverged | The row cache survived the rollback, except for the services that the discarded blocks wrote. A service that they only created and read kept its empty page, and its ID was allocated again | The rollback also drops the IDs that it frees |
| One leader could hold block time back after an outage. In the test it stayed two hours behind, so timers wait and expired delegations stay valid | Voters did not check the mark of a clock step. A leader whose own clock is corrected just after its start sets that mark too | A member votes for a marked block only if it has seen a step |
| The recovery of a key share was a masking protocol of our own, against rule K4 | It saved one round | The repairable threshold scheme of `frost-ed25519`, in signed messages |

The first two had passed randomized tests that compare replicas. The test with threads scanned only in queries, and the one
with rollbacks needed an import to follow a discarded creation without writes.

## Edited fault tests

| Test | Verdict |
|---|---|
| "Block time decreases" in the consensus simulation | It could not fail, because the test itself took the maximum with the parent. It now bounds the lead of each committed time, and a new test checks both ends of the accepted range |
| Seed 22157 of the simulator | A seed selects another run after each change of the workload. A replica test now plants the stale message, and fails if any pooled message of the sender counts as pending |
| The simulator's `BlockTime` check | As strict outside the clock phase. A decrease stayed allowed after that phase, and no longer is |
| The simulator's full disk | Writing 64 rows after deleting 64 was too much, because outcomes count too. 16 was fewer than needed; it writes 32 |
| The retry of `ExpiryTooLate`, and `RetentionPassed` as a final outcome | Right: signing such an update again could run it twice. The Rust and TypeScript clients sign again only after a certified `Expired`, or under an idempotency key |
| `a_paused_leader_is_replaced_once...` | As strict: the old leader has 100 ms after its pause, however early it was replaced |
| Forced deletions in the simulator, `beryl.rs` and `restart.rs` | As strict: they keep the behaviour of the old deletion. The simulator sends no unforced one |
| `full_disk_halts...`, `delayed_acknowledgement...`, `nonces_end_...` | As strict |
| `WrongAccumulator` from an honest peer in the messaging tests | Tolerated only after a group is restored, which no earlier test does |
| A key that runs again on the successor of a deleted service | Right: keys end with their service |

### A second reading

Another model checked the reviewer's own edits in `a60501f`, and the edit of `verify_traced_calls` in `afbe57a`.

| Edit | Verdict |
|---|---|
| The consensus simulation bounds the lead of block time | Stricter. The old check could not fail, and the new bound is exactly `max_clock_skew` plus the largest honest offset. The simulator still checks that block time does not decrease |
| A replica test replaces seed 22157 | As strict, by reading: it plants the stale message, drops the offers that could get it ordered, and requires the handover |
| The simulator forbids a decrease after its clock phase | Stricter |
| The full disk takes 32 rows after the deletion of 64 | Stricter than the 16 before it; 64 was never committed. It was still weaker than needed: in seeds 0 to 3, 56 rows always fit, and of 64 only seed 1 refused 4. It now writes 56 |
| A keyed retry may run on the successor of a deleted service | The rule is right, but the check was too loose. It allowed two further lines for any aborted call, although one that does not suspend commits none, and one that panics at most one. It now allows only those. A new test checks that four retries run exactly once on the successor |

With that bound, seed 46 of the random workload was a false alarm. There a keyed update completes, its service is deleted, and a retry
runs on the successor, as documented. The checker recognized a deletion only if it aborted the first run. The test cluster now records
the order of all outcomes. The checker allows one run between two deletions, and compares the lines with the sum over those runs.

## Examined without a finding

- The migration cuts at the highest lock of at least 2f + 1 frozen safety records, which covers every certified block.
- A slice is inducted only under a head of the own history, and a response only in the generation of its call.
- No cache depends on a limit that can change. A cached query result is used only within the current fuel limit.
- The capacity of a group is the (f + 1)-th smallest disk report, and its usage is a function of the log.
- A decrease of block time makes queued requests look young, so `is_service_backlogged` admits more until they have run. The
  byte limit still holds.
- An honest member sends only valid batches, so f + 1 attestations prove one. A speculative block gets no share before its lock.
- The log of storage sizes and the scheduler's waves are rebuilt from the state tree, and optimized and baseline code share one
  fuel counter.

After the fixes, 30 seeds of a workload with large values, scans in updates and pauses gave the same headers on one thread and
on several. The simulator passed the seeds 1000..1600, 4000..5000, 5000..6200 and 7000..8000, each range at another commit.

## Open

- **A member that holds lost blocks.** After more than f members were restored from old copies, we started the member that
  had the newer blocks. With a lower height than the group, it never caught up. With a higher one, the others adopted its
  certificate and the group stopped. Neither gave a wrong answer. `ssc stream repair` now warns of such members. A fix needs a
  new epoch that excludes the abandoned history without the consent of all members.
- **An old key file stays sensitive.** Its identity key can ask for the current share under any automatic recovery. That key
  also signs votes and timeouts in every epoch, so only replacing the member ends the exposure.
- Between the execution of a stream repair and its certificate, a replica can serve messages of the new generation under an
  old head. The destination refuses them. This is by reading.
- The value codec, the SDK, the gateway, the rest of the clients, the conversions of the migration and the new state sync were not read.
