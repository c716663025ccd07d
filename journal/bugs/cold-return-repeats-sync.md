# cold-return: A member with a cold cache repeats its state sync and never serves

**Found by** a model, while it wrote the expected failure of cold-return.

- **Symptom:** in `experiments/returning-member` with `reads`, the member did not serve within 90 s in three of three runs, and started 12 to 14 syncs. All but the first fetched almost nothing.
- **Cause:** a sync reopens the state with an empty cache. The replay after it is slower than the group, so after 2 s a further sync looked faster, and emptied the cache again.
- **Fix:** after a completed sync, no trial starts for 25 s of replay, the warm-up that the peers allow. That does not hold once the group has certified nothing for 0.5 s, because it may be waiting for this member.
  On a crowded machine, the member then served after 25, 56 and 63 s, with 1, 2 and 3 syncs. So a longer warm-up, or a short stall of the group, still starts a sync, and the target of 15 s [is missed](../returning-members.md#other-limits-than-fuel).
- **Other options:** with 2 s instead of 0.5 s, three runs took 25, 27 and 33 s with one sync each, but the mean stall in the table below grew to 4.4 s.
  A further sync only above a projected replay of 5 s passed in the harness, but the real lag reached 50 blocks of over 100 ms. With 10 s, `a_member_that_has_logged_many_more_blocks_than_it_can_execute_syncs` failed.
  Keeping the cache across a sync was not built.
- **Tests:** `a_cold_cache_after_a_sync_causes_no_further_sync`, which had 15 syncs in 60 s without the fix, and `trial_after_a_sync_waits_for_the_warm_up_or_for_a_stop_of_the_group`.
- **Cost:** a member that is slower for another reason syncs less often, and so lags further. In the replica's harness, its blocks took 1.5 or 4 times as long for 12 to 33 s. Cells are the mean of those 8 cases and their maximum.

| Then | Before, s | After, s |
|---|---|---|
| Another member fails: the stall | 3.2; 5.4 | 3.3; 5.6 |
| The load ends: the time until it serves | 9.3; 13.0 | 9.1; 13.2 |
| Its speed returns under full load: the same | 14.9; 27.4 | 22.9; 35.6 |
