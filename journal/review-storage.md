# Review of storage and the runtime

`ssc-store`, its use in `ssc-replica`, and `ssc-runtime` were model-reviewed line by line, by a model that did not write
them. Times are from a shared, loaded virtual machine.

The review found no loss of synced data, no wrong order of sync and rename, no stale record of a recycled segment, no
unverified byte from a peer, no leak between invocations and no unsound `unsafe`. In wasmtime 48's source, a fault
anywhere in a memory's reservation is a trap, and the stack limit is relative to the stack pointer at entry. The
inaccessible pages and the runtime's own stack depend on both.

## Fixed

| Severity | Finding | Fix | Test |
|---|---|---|---|
| High | A scan paid 3,000 fuel for any number of tombstones, so one transaction could stall its group | A cache of empty ranges | `repeated_scans_step_over_each_tombstone_once` |
| High | Loading a module was free, so calls to more modules than the cache held made a block arbitrarily slow | A replicated list of resident modules, and fuel for any other | `module_loads.rs` |
| High | Only bytes led to a checkpoint. 16,000 empty blocks that each burn a block's fuel fitted between two | Fuel counts, at 128 per log byte | `small_blocks_that_burn_fuel_cause_checkpoints` |
| High | A failure of Winch on a valid module would stop every replica at every start | Cranelift compiles it | `module_that_winch_refuses_loads_with_cranelift` |
| Medium | `EIO` on a state file stopped the replica at every start | It counts as corruption | `unreadable_sector_of_a_table_is_repaired_from_a_peer`; the `storage` target |
| Medium | The module cache did not count instance memory | One budget of 512 MiB | `module_loads.rs` |
| Medium | A merge, and so a block, could wait for Cranelift | A lane of its own, and one job at a time | None |
| Medium | A replica under repair served no file, so replicas with different corrupt files could not repair each other | It serves | None |
| Medium | The cluster file had no protocol version, and a state of another version read as malformed | Both are refused by name | `registry.rs`, `group_state.rs` |
| Low | Cancellation waited for a whole merge step on the event loop | Jobs poll a flag | `job_scope.rs` |

## Tombstones

| Option | Verdict |
|---|---|
| Charge each skipped entry | Not deterministic. Reads switch to a checkpoint's files when its jobs finish, and a restarted replica has only the new files. |
| Also switch reads at an agreed height | The manifest must list both layouts. An honest queue with many tombstones at its head would run out of fuel until a merge, which needs writes. |
| Charge for a period after the deletion | Deterministic, but an attacker waits. |
| Cache the empty ranges | Chosen. No protocol change, and the deletion pays for the one step over its tombstone. |

In the test, 200 scans over 20,000 entries step over 3,994,950 without the cache and fewer than 30,000 with it. Gaps below
64 entries, and those beyond the cache's capacity, are still not paid for.

## Module loads

Rejecting a module that Winch refuses would make a write set depend on the compiler, hence the fallback. The fuel is an
upper bound on the shapes that were tried, in one run each:

| Module | Load | Fuel |
|---|---|---|
| Beryl's four | 28 to 43 ms | 41 to 62 million |
| 390,000 calls | 419 ms | 783 million |
| 4,096 table functions | 694 ms | 910 million |
| 10,000 empty functions | 129 ms | 221 million |

The first version let public queries reorder the resident modules. At the same time another commit made replay skip
public queries, and together they diverged. Each had passed its tests alone. The `execution` target now compares a
replay with the first execution.

## Fuzzing

| Target | Executions | Seconds on one core |
|---|---|---|
| `decoders` | 1,712,381 | 180 |
| `execution` | 621,735 | 540 |
| `storage` | 130,636 | 200 |
| `replica` | 59,849 | 330 |
| `wasm` | 16,768 | 900 |

The two differential property tests of `ssc-runtime` also passed 12,000 cases each with `PROPTEST_RNG_SEED=77`.

`replica` stopped once, on an unmutated input of an earlier build's corpus. The limits had changed, and with them the
genesis, so its certificate was a real fork under the same group key. `scripts/fuzz` now discards that corpus.

libFuzzer found no defect. The seeds of `storage` found that an unreadable checkpoint pointer stopped the start. `wasm` is
slow because the instrumentation covers Cranelift. No target forges a checksum or a signature, so the block decoder of
tables sees only intact blocks.

## Not fixed

- A service can keep every block at about 1 s by cycling through large modules. Loading outside the block needs tasks
  that wait for a module until an agreed height.
- Fuel does not reflect a cache miss. With more large values than the cache holds, a deletion reads 1 MiB for 1,000 fuel.
- A Cranelift job has no limit on time or memory beyond the estimate, and the fallback runs it inside a block.
- A corrupt log record that is read at run time stops the replica, and the next start repairs it. An unreadable log
  sector needs an operator.
- Each Byzantine member can lease two checkpoints, and so keep up to two more copies of the state on disk.
- There is no activation of a protocol version at a height.
