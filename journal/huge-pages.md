# Huge pages for a loaded heap

**Problem.** The profile of a replica is flat, and its largest entries are the first accesses to queues, rows and records. With
small pages and nested paging, most of those also miss the TLB. An [earlier attempt](execution-speed.md) asked for huge pages at fault time,
and was dropped because it cost every replica 30 MiB.

The table has the CPU time of `execute_block` that each variant saves, in three runs of `scripts/compare_executors.py --groups 3 --cases peak`
on a loaded virtual machine. The collapsing thread had a larger budget and a threshold of 7/8, and its own time is not included.

| Variant | Saved, % | Anonymous memory, MB | In huge pages |
|---|---|---|---|
| Small pages | | 157 | 0 |
| `MADV_HUGEPAGE`, and no return of free memory | 6.1, 9.1, 7.9 | 167 | 158 |
| No return of free memory alone | 0.1, 0.5, 1.4 | 157 | 0 |
| **`MADV_COLLAPSE` of the ranges that `mincore` shows to be dense** | 5.3, 6.4, 8.2 | 159 | 104 |
| That, and no return of free memory | 5.7, 6.7, 7.3 | 159 | 125 |

Collapsing has nearly the whole gain, costs an idle replica nothing, and keeps compaction off the event loop.

**A wrong guess.** A collapse was expected to take 0.3 ms. In a replica it took 4 to 6 ms of CPU time, probably because the hypervisor first has to back
the new page. With a budget of 0.5% of a core, a quarter of the heap was converted after 15 s. The budget is now 2%, and a range that is
collapsed again waits twice as long each time. A thread that accesses the range meanwhile waits for the collapse.

In one run of a group of 4 on a busy host, 63 to 79% of the heap had huge pages after 10 s, and 80 to 85% after 28 s. The thread took 0.2 s
in the first 10 s, and 0.06 to 0.09 s in the next 18.

**A whole replica,** measured later with [switches per member](flat-profile.md#copies-purges-and-the-clock): without huge pages, a follower of `one_of_60.toml` at 8x
uses 1.1 ± 0.6% more CPU time, has twice as many page faults, and needs 1% less memory. That is in seconds 8 to 17 of the load, and includes the collapsing
thread. The gain is much smaller than that of `execute_block` suggested, and only just above the noise.
