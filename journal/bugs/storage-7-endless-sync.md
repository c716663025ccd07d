# storage-7: A sync that is faster than the writes does not finish, and the status does not say so

**Found by** a model, as the tester "storage".

- **Symptom:** under overwrites of 2 MB/s, a sync of 40 MB at 2.6 MB/s had fetched 520 MB after 200 s, and the status named no rates.
- **Cause:** the sync followed every checkpoint, skipped each merge step that lacked one input, and deleted the other inputs. In a small
  state one step covers all tables. Rates were reported only after a skipped checkpoint.
- **Fix:** a step runs up to its first missing input. A sync that gains nothing in as many checkpoints as the state has tables holds its
  target instead. If that fails too, it reports the rates from then on.
- **Test:** `sync_of_a_small_state_finishes_although_merges_rewrite_all_its_tables` in `crates/ssc-store/tests/tree/sync.rs`. The script's sync finishes after 75 s.

## Below twice the write rate

- **Cause:** each pass of a merge cost the partly fetched table at the end of the local range, and often the last complete one, whose successor
  ends a few keys later. With less than a table of spare bandwidth per pass, the range never grew.
- **Fix:** the step waits for that table, and the sync fetches no other one until it has caught up. The output that it can compute only in
  part becomes a partial file, whose equal chunks are reused. It holds its target only after four times as long without a gain.
- **Test:** `sync_of_a_small_state_finishes_below_twice_the_write_rate`, formerly an expected failure.
- **Cost:** a sync may lag by one more checkpoint, and copies one table per merge step.

`measure_sync_durations_of_small_states` prints these durations in simulated seconds, for four histories. The services write 8.4 kB/s. The flushes and manifests, which
any sync that follows must fetch, have about 10 kB/s with 400 keys and 11 kB/s with 800, because manifests are large at the scale of the test.

| Keys; link | Only the wait | All changes |
|---|---|---|
| 200; 10 kB/s | 34 to 175 | 32 to 48 |
| 400; 11 kB/s | Over 400 | 66 to 130 |
| 600; 11 kB/s | Over 400 | 197, 271, and twice over 400 |
| 800; 13 kB/s | 131 to 201 | 84 to 103 |
| 1,200; 13 kB/s | Over 400 | 216 to 393 |

The wait alone failed: requests for the next table used up the bandwidth that should have ended the lag. A link within about a tenth of the
rate of the flushes still takes very long, and the status names the rates.
