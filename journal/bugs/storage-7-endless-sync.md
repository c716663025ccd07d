# storage-7: A sync that is faster than the writes does not finish, and the status does not say so

**Found by** a model, as the tester "storage".

- **Symptom:** under overwrites of 2 MB/s, a sync of 40 MB at 2.6 MB/s had fetched 520 MB after 200 s, and the status named no rates.
- **Cause:** the sync followed every checkpoint, skipped each merge step that lacked one input, and deleted the other inputs. In a small
  state one step covers all tables. Rates were reported only after a skipped checkpoint.
- **Fix:** a step runs up to its first missing input. A sync that gains nothing in as many checkpoints as the state has tables holds its
  target instead. If that fails too, it reports the rates from then on.
- **Test:** `sync_of_a_small_state_finishes_although_merges_rewrite_all_its_tables` in `crates/ssc-store/tests/tree/sync.rs`. The script's sync finishes after 75 s.
- **Limit:** each merge can still cost the last table of the fetched range, and the lease budget of the peers ends a hold after a few
  checkpoints. In the test's model, states of 3 to 13 flushes finish at twice the write rate, but at 1.3 times it they are only reported.
  Closing that gap needs smaller tables or more disk space on the peers.
