# slow-links: Uploads, replies and slices that fill a member's link stop its group

**Found by** a model, with `experiments/slow-links --both-ways`.

- **Symptom:** at 5 Mbit/s, small updates took 10 to 30 s or failed during a burst of large updates, replies or calls, and views changed.
- **Cause:** only the batches of large requests were paced. TCP filled the queues of the links with the rest, and the votes waited behind it.
- **Fix, in part:** [budgets per round trip of the group](../bulk-pacing.md), credit for clients and other groups, and paced batches of large slices. Small updates now take up to 4.5 s, and up to 12 s beside large calls.
- **Tests:** `crates/ssc-transport/tests/endpoint/bulk_pacing.rs`, the seeded link models in `bulk_budget.rs`, and `crates/ssc-replica/src/replica/tests/slow_links.rs`, which also has the expected failure of the remainder.
- **Cost:** see that decision. Version 5 has three new kinds of control frames.
