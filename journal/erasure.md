# Erasing ranges, events and bytes

Removing 100,000 rows ran out of fuel, and deleted bytes stayed in the files of a quiet group for ever.

## Ranges

| Option | Result |
|---|---|
| A generation in the key prefix | Clears only a whole field, and adds a read to every access |
| Holding the service until the rows are deleted | 50 blocks for 100,000 rows |
| Range tombstones in the state tree | Quotas need the size of the deleted rows, and merges, the row cache and moves would each need a new rule |
| **Range tombstones as rows of the service, after a prefix that is longer than any key of a guest** | Chosen. Transactions, snapshots and moves carry them as they are. Without one, an access tests one flag |

These were compared by reasoning. A test shows equal fuel for 1,000 and 100,000 rows. The first 128 rows are deleted at once, so a small range needs no tombstone, and a large
one frees more than its tombstone takes.

**Wrong guess:** that a deletion should merge the tombstones within its range. The random test refilled 6,000 rows, which split the tombstone as often, and then
deleted them. Each later access stepped over 6,000 deleted tombstones, without fuel. Now a transaction never deletes a tombstone, but grows each over its gap, and a split stores its left part only if that has a row.

## Bytes

| Option | Result |
|---|---|
| A limit on the age of tables | Every group would rewrite its state periodically, and nothing would tell the operator that a member has done it |
| A key per service that is destroyed | It erases only whole services |
| **A command that merges all levels, and then waits for each member** | Chosen. It took 7.3 s on two nearly empty groups of 4. With 205 MB it took [18 s](measurements-version-4.md#each-feature-through-each-interface) |

The merge is a function of the blocks, like any other. The manifest has no new field: execution names the step in each block. The log recycles its segments without clearing them, so a scrub
leaves and deletes all existing ones. Clearing each recycled segment would double the writes of the log.
