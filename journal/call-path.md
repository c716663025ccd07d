# The host side of a call

## Problem

Per operation, bookkeeping took 5.4 µs against a roofline of 0.8, the state tree 3.0 against 1.0, and streams 2.0 against 0.65.
The goal was a redesign that approaches those. **That was missed: a local call is 5 to 7% cheaper, and Beryl's mix is unchanged.**

One profile of `one_of_60.toml` at 4x, with 4 unpinned replicas in the hot group, gave these shares of a replica on its event loop: tasks 12%,
of which guests are half; induction 3.9%; finishing the streams 3.6%; flushing storage writes 1.6%; admission 0.7%. The kernel took 24% of the process, and batch
signatures 15%. `memmove` took 6%, of which the largest caller, signature verification, had a sixth.

## Changes

`scripts/compare_executors.py`, profile `quick`, on a shared virtual machine. Each figure is the percentage of `execute_block` saved in one of
three runs. **The rows are cumulative**, so a change by itself is the difference to the row above. The noise is about 2%.

| Change | `chat`, 1 group | `set_profile`, 1 group | `peak`, 16 groups |
|---|---|---|---|
| Digests, keys and signatures encoded in words | 2.3, 1.9, 2.6 | 0.7, 3.6, 3.4 | -0.4, -0.9, 3.9 |
| An allocation cache of 5.4 instead of 1.4 MiB per thread, which prefetches the next block | 2.8, 3.2, 5.1 | 2.2, 3.0, 2.7 | -1.3, -1.7, 1.5 |
| The first slot inline, one map of suspended totals, prefetched local callers | 5.5, 4.4, 6.0 | -0.6, 2.0, 0.5 | -1.6, -1.8, 2.0 |
| Together: credits decided by buckets of callees, request records sorted as numbers, a reused outcome digest | 5.0, 5.7, 7.3 | 0.9, 2.4, 2.8 | 0.8, -3.0, 3.2 |

The first row mainly affects the decoding of batches, which this loop omits. Arguments and stream messages are now slices of their batch,
which was not measured. No running cluster was compared.

## Not built

| Design | Reason |
|---|---|
| Storing only the changed roots of a frontier; leaving segments out of the state digest | Estimated at 0.1% and 0.3% of a replica. Streams double the written bytes, but their time is in SHA-256, copies and cold records per slice |
| Writing the log of a turn to the memtable without a write set | Estimated at 0.5% of `execute_block` |
| One slab for all queued tasks | Estimated at 1.5 to 3% of `execute_block` |
| Profile-guided optimization | It suits a flat profile, but needs a profile per compiler and source version |

With four threads and only chats, the serial thread spent 11% on preparing turns, 8% on local responses, and 3.5% on freeing the
allocations of workers, before these changes.
