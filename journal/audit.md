# The black-box audit

Model-reviewed: a model that wrote none of the system listed the promises from the design and the docs, and wrote
`clients/typescript/audit`. It kept the rules, faults and service design of the [first audit](#the-first-audit-in-rust),
which it replaces. It read the TypeScript client and one test of `ssc node join`, and the event code of the replica, the
Rust client and the gateway only to diagnose a stall. It read none of `ssc-bench` or `ssc-sim`.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Bounded memory | An incremental checker that forgets settled requests; rounds | Rounds. The checker stays a pure function, and the hash chain links each round to the last. The load pauses for some seconds between rounds |
| Leaks | Sample all replicas; keep some alive | Keep member 0 and one gateway alive. Every other process restarts about once a minute, so its memory would be flat with any leak |
| Upgrades | `ssc deploy`; a controller service | Both. The TypeScript client cannot deploy, and only a signed update can be submitted twice |
| Events | Their own payloads; one per log entry | One per entry. The index of an event is then that of its entry, and events count as knowledge for `Freshness` |
| Status of a replica | `ssc status`; `/metrics` | `/metrics`. `CatchUp` needs the first height with the phase `serving`, and a scrape can be repeated every 10 ms |
| Planted violations | Copy the record; change and restore it | Restore. The 40 checks take 6 to 30 s as it is |
| Power loss | Local emulation; other machines | Other machines, through `--cluster`. A killed process leaves the page cache |

## Defects that it found

All three were in the TypeScript client on Node 20.20, and each has a regression test. The existing tests were too short
for a garbage collection, and had no subscriber that lagged.

| Symptom | Cause | Fix |
|---|---|---|
| In the first soak, two subscribers got no further event, and `Events` reported them 3 minutes later | A subscriber lagged until its lease timer aborted the `fetch`. If the whole response has arrived but is not read, that abort neither fails nor ends the body, so the next read never returned | `Exchange.close` cancels the reader, and each read checks the signal |
| Without any fault, closing the subscriptions took 55 s, until their leases ended | After a garbage collection, an abort no longer reaches the response. So no timeout ended the wait for a gateway that had sent its headers and then nothing | The same |
| `MaxListenersExceededWarning` on a signal that 6 subscriptions shared | After a garbage collection, the option `signal` of `addEventListener` removes only one of the listeners of a target | `Subscription.close` removes its listener |

Wrong guesses: the 55 s looked like events that the gateway withheld, until timestamps showed that the check had already
passed. The stall then looked like the same lost abort, but a script showed that such a read ends with the response. It
took a log of the lease timer, which fired while bytes were buffered and no read was pending, to find the second cause.
The audit at first shortened the lease to 10 s, which hid the 55 s. It now keeps the default.

## Runs

All with the dev profile and the data in memory, on 22 cores of a shared host at a load average of 45 to 90. A round has
14 faults. Apart from the first soak above, no run had a violation, and each caught all 40 planted ones. Seeds 3 to 6 ran
before the first two defects were fixed.

| Seed | Groups | `--max-hold-ms` | `--concurrency` | `--duration-s` | Rounds | Operations |
|---|---|---|---|---|---|---|
| 3 | 2 of 7 | 2000 | 8 | 180 | 3 | 30,912 |
| 4 | 2 of 4 | 800 | 8 | 180 | 4 | 32,261 |
| 5 | 3 of 7 | 1000 | 4 | 240 | 6 | 75,074 |
| 6 | 2 of 4 | 300 | 16 | 300 | 8 | 77,800 |
| 7 | 2 of 7 | 500 | 4 | 400 | 12 | 73,210 |
| 8 | 2 of 4 | 200 | 2 | 400 | 14 | 68,189 |
| 10 | 3 of 7 | 1500 | 4 | 420 | 10 | 116,385 |
| 11 | 3 of 4 | 5000 | 8 | 300 | 4 | 114,657 |
| 12 | 3 of 4 | 1000 | 8 | 90 | 2 | 25,142 |
| 13 | 2 of 7 | 1000 | 8 | 90 | 3 | 37,917 |
| 2, soak, before its pacing | 3 of 4 | 2000 | 4 | 1200 | 21 | 359,198 |
| 9, soak | 3 of 4 | 2000 | 4 | 1200 | 22 | 209,388 |

The options of `scripts/test` took 41, 48 and 54 s on two of those loaded cores. With `--cluster`, it passed on 3 groups
of 4 across a SIGKILL of all replicas, and on 60 groups of one without a fault.

The medians of the thirds of the soaks, for the replica of group 0:

| Series | Seed 2 | Seed 9 |
|---|---|---|
| Resident memory, MiB | 61, 65, 69 | 53, 64, 67 |
| File descriptors | 109, 179, 173 | 97, 149, 165 |
| Resident memory of the gateway, MiB | 34, 37, 38 | 34, 35, 37 |
| Largest data directory, MiB | 87, 113, 120 | 68, 104, 112 |
| p99 of updates between faults, ms | 280, 173, 191 | 215, 150, 198 |
| Heap of the audit, MiB | 43, 45, 44 | 32, 34, 31 |

Both are within the tolerances, but memory and disk use still rose by up to 8% between the last two thirds, so 20 minutes
do not exclude a slow leak. The p99 is weak evidence on this host: in a sample of 5 s, the audit's own thread ran for 64%
of the time and waited for a core for 24%. Pacing the updates and reads did not clearly lower it.

As a test of the whole audit, all replicas of a running cluster were rolled back by 3 s at once, which is outside
assumption A1. Three attempts failed at once or at a timeout, with an event gap, a revocation without effect, and a lookup
of a lost update. Gaps and indefinite outcomes now go to the checker, and the fourth attempt reported 2,199 violations,
starting with `Durability`.

Two planted violations showed defects of the audit itself: a repeated timer of an update with a key was reported under
`Idempotency`, and with 30 groups the first service had no two calls to reorder.

## The first audit, in Rust

Model-reviewed: a model that wrote none of the system listed the promises from the design and the docs, and wrote
a Rust crate and `examples/audit-service`. It read the client's public interface, the node's options and its
partition switch, and none of `ssc-bench`, `ssc-sim` or the protocol code.

### Decisions

| Question | Options | Choice |
|---|---|---|
| Client | TypeScript through the gateway; Rust | Rust, because the TypeScript client was not in the repository yet. A verification bug in `ssc-client` is therefore common to the audit and the benchmark |
| Evidence | Counters; a general linearizability search; a complete log in each service | The log. It gives the order of execution, so every rule takes about linear time and names the entries that break it. A counter cannot tell one loss plus one duplicate from a correct run |
| Unknown outcomes | Allow both results; resubmit until certified | Resubmit. Every request then has an outcome, so the logs must match the answers in both directions |
| Module versions | Several crates; patch one byte of the data segment | Patch. A continuation stores only changed memory, so an invocation that resumed on the wrong module would log the wrong version |
| Partitions | Network namespaces; relays; the node's switch | The switch. Namespaces need privileges, and a relay cannot tell which replica connected to it |
| Timing | Fixed schedule; advance on progress | Progress. A fault is held until each group that should serve has completed an update, so "other groups serve" needs no latency limit |
| Planted violations | A fixture; mutations of the run's own record | The run's record. A mutation that finds nothing to change fails, so a run without refusals, outages or upgrades cannot pass |

`CatchUp` compares with a height that was acknowledged one probe before the last. P7 promises only the newest certificate
that 2f peers report, and the very last one may still be in transit.

### Runs

All on 22 cores of a shared host at a load average of 20 to 125, with the `quick` profile. Seeds 1 to 3 ran on 8a9eaa8,
before flapping existed, seed 7 on 0730ade, and the others on 2ecae6f. None found a violation, and each
caught all 21 planted ones.

| Seed | Groups | Other options | Duration, s | Faults | Outages | Lost directories | Updates | Accepted calls | Reads |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 3 of 4 | | 240 | 52 | 18 | 36 | 54,618 | 157,775 | 45,894 |
| 2 | 3 of 4 | | 240 | 47 | 15 | 30 | 57,983 | 169,403 | 47,341 |
| 3 | 3 of 7 | | 240 | 40 | 12 | 54 | 49,510 | 145,285 | 35,334 |
| 4 | 2 of 4 | `--max-hold-ms 3000 --concurrency 32` | 200 | 46 | 12 | 20 | 118,264 | 323,989 | 21,657 |
| 5 | 2 of 7 | `--max-hold-ms 2000` | 200 | 64 | 20 | 52 | 31,978 | 91,500 | 22,163 |
| 6 | 3 of 4 | `--max-hold-ms 1500`, `SSC_BROADCAST_VOTES=true` | 200 | 96 | 29 | 57 | 68,382 | 215,579 | 79,407 |
| 7 | 3 of 4 | | 150 | 37 | 11 | 24 | 75,363 | 228,238 | 121,219 |
| 8 | 2 of 4 | `--max-hold-ms 800` | 200 | 147 | 44 | 58 | 46,432 | 141,463 | 49,877 |

The options of the short test took 34 s with a debug `ssc` on two of those loaded cores.

As a test of the whole audit, a wrapper around `ssc` rolled back every replica at once, which is outside assumption A1.
The audit reported 7,618 violations, starting with `Durability`.

These runs are weak evidence about rare states. The simulator failed 5 of about 100,000 seeds at nearly the same commit,
and the audit met none of those failures in 529 faults.

### Two failures that were not the product's

- "Replica 1.2 does not recover", although its log said `Serving`. The audit and `ssc` came from different commits, and
  `ReplicaStatus` had gained a field, so no status decoded. The error now includes the cause. The status has no version.
- "Replica 2.0 exited by itself with SIGHUP", in the first run of seed 6. The shell that had started the audit exited
  during a pause, and the kernel sent SIGHUP to the stopped members of the orphaned process group. A stopped `sleep`
  reproduced it. Each replica now has its own process group. The table has the second run of that seed.

The audit was repeated after the last fixes, at `dbcbd9d`: seed 9 with groups of 4 and seed 10 with groups of 7, 180 s
and about 40 faults each. Neither had a violation, and the checker caught all 21 planted ones in both.

## On separate machines, and the soak

Both ran at `ac5733d`, after the last fix to the replica.

The audit used three of 60 groups for 338 s, beside Beryl's peak load, through 22 faults that included two power losses of all
hosts. It found no violation in 95,000 operations, and caught the 35 planted ones that apply without knowledge of the faults.

The soak ran for 30 minutes on 3 groups of 4, with no violation and every series within its tolerance. Medians of the three thirds:

| Series | First | Middle | Last |
|---|---|---|---|
| Resident memory of the largest replica that kept running, MiB | 65 | 71 | 73 |
| Its file descriptors | 131 | 173 | 165 |
| Largest data directory, MiB | 97 | 121 | 123 |
| p99 of updates between faults, ms | 60 | 67 | 115 |

A full build and test run shared the host during the last third, which is the likely cause of that p99. Its last round, on an
idle host, had 19 ms.
