# design-2: queries that scan over range tombstones stop their group

**Found by** a model tester, by reading, and then on real processes of version 4.

**Symptom.** Public queries that each pass 14,000 range tombstones keep all updates of the group waiting for about 30 s.

**Cause.** Four paths computed the charge of a guest run, and only that of tasks added the searches for tombstones. Queries, subscriptions, hooks and workers paid one short scan.

**Fix.** The one function that runs a guest now returns a `RunCost`, and no caller sees the raw fuel. Its constructor names every counter of the storage, so a new one does not compile without a price. The first pass allows a query as much fuel for searches as for its guest, and defers it beyond that.

The searches stay outside the fuel limit of a transaction, so deployed modules keep running. That left one case without a useful bound: a scan with a row between each two tombstones pays about 100 fuel per search of 3,000. A transaction now fails with `LimitExceeded` after 65,536 of those, which are about two blocks of fuel.

**Test.** The three tests of `run_costs`, each of which fails without its part.

**Cost.** Nothing for a service that is not erasing. The queries of one that is pay 3,000 fuel more per get.
