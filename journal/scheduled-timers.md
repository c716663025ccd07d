# Recurring timers and retries

A periodic job had to set its own successor, in the transaction that a panic discards. So one panic ended it for good.

| Option | Result |
|---|---|
| The SDK sets the successor first | A panic discards that too. An await before the work costs a block, and a second timer needs a second method |
| The group stores the successor at the start of a run | It survives failures, but runs overlap, and a retry would fire while a run awaits |
| A failed invocation stores the timer again | The timer is then in no table during its run: no upgrade checks its argument, `cancel_timer` returns false and it still runs, and its quota may be gone |
| **The timer stays stored, 35 years ahead, and the end of the run sets its due time** | Chosen. Quotas, cancellation, upgrades, moves and backups needed no new rule |

These were compared by reasoning. The invocation carries the name of the timer and the key at its start in a slot, because slots already move with it. A new `Origin` would
have needed an index from the run to the name. The key tells a run from that of a timer which has replaced its own, and which [waits for it](bugs/builder-3-timer-set-again.md).

A changed key can pass the cursor of an upgrade's scan, so each rescheduling shows the timer to that scan, like a transaction.

## Cron

`croner` has the usual semantics of weekdays, and no clock. Its results are part of the protocol, so its version is pinned, and a test has known dates. It searches until the year 5000,
which a service could use to burn time with an expression that never matches. The calendar repeats every 400 years, so the search starts at the same date after the year 4560.
The block pays 5,000,000 fuel for such a failure; that figure is an estimate.

Occurrences are in block time, and due times in timer time. If block time steps back, a run can precede its occurrence. The first idea was to continue after the later of both. That stops a job
for as long as a wrong clock was ahead, so only that one occurrence is skipped.
