# The layers of execution and the replica

`ssc-execution` had 66 top-level modules, and 98 of the 429 imports between them pointed upwards. One commit moved them into nine, with an equal fingerprint and equal
simulator traces. `scripts/check_module_order.py` now holds the order. `ssc-replica` has no cycle. In execution, `state`, `resources`, `scheduler`, `calls` and `guest`
import only earlier layers, mostly because their code that needs all state moved to `block`.

## The remaining cycle

`requests`, `lifecycle`, `moves` and `block` still import each other, which the check allows. The first three take a `BlockContext`, through which they reach
at least 6, 12 and 17 of its state's fields, and call about 15, 25 and 20 of its methods, such as `send_outcome`, `check_disk_space` and `run_guest`.

| Option | Result |
|---|---|
| Move the 49 files that name `BlockContext` into `block` | The check would pass, and most of the crate would be one module that sees all state. Rejected |
| A trait with those fields and methods | The same access under another name. Rejected |
| Return outcomes, which `block` applies | The intended design. It changes the order of writes and fuel charges in deletions, upgrades and moves, where most past bugs were. Not built |

## Handwritten code that stays

| Code | Candidate | Why it stays |
|---|---|---|
| `run_in_threads` of `ssc-backup`, 20 lines | `rayon` | A restore nests it. A rayon worker that waits for another pool runs further jobs of its own (`in_worker_cross`), so the limit of concurrent directories would not hold |
| The log queue of `ssc-node`, 60 lines | `tracing-appender` | It flushes only when its guard is dropped, which ends its thread. The panic hook must flush, and the process may keep logging afterwards |
| `HashRanges` and `RouteTable` | `rangemap` | Their sorted vectors are stored and sent, and each call searches one. The library would replace about 35 lines, which two property tests cover. Not timed |

These verdicts come from reading, not from prototypes.
