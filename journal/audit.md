# The black-box audit

Model-reviewed: a model that wrote none of the system listed the promises from the design and the docs, and wrote
`crates/ssc-audit` and `examples/audit-service`. It read the client's public interface, the node's options and its
partition switch, and none of `ssc-bench`, `ssc-sim` or the protocol code.

## Decisions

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

## Runs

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

## Two failures that were not the product's

- "Replica 1.2 does not recover", although its log said `Serving`. The audit and `ssc` came from different commits, and
  `ReplicaStatus` had gained a field, so no status decoded. The error now includes the cause. The status has no version.
- "Replica 2.0 exited by itself with SIGHUP", in the first run of seed 6. The shell that had started the audit exited
  during a pause, and the kernel sent SIGHUP to the stopped members of the orphaned process group. A stopped `sleep`
  reproduced it. Each replica now has its own process group. The table has the second run of that seed.

The audit was repeated after the last fixes, at `dbcbd9d`: seed 9 with groups of 4 and seed 10 with groups of 7, 180 s
and about 40 faults each. Neither had a violation, and the checker caught all 21 planted ones in both.
