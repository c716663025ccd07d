# ledger-4: One anonymous query whose scans return nothing delays its whole group for 3 s

**Status.** Open. No fix has been tried. [empty_scans_read_large_values.py](../known-bugs/ledger/empty_scans_read_large_values.py) is expected to fail.

**Found by** a model, as the tester "ledger". This is its report; the cause comes from reading the code of that time.

- **Kind:** a delay of other services; low. Related to leads-4, but nothing is deleted, so a fix for tombstones alone leaves it. **Promises:** C30 (about
  25 ms per block). storage.md:177 admits that fuel ignores the size of the value on which a seek lands.
- **Steps:** `--memory-bytes` 1 GiB. A service has 300 rows of 1 MB. Scans of another service fill the row cache. One anonymous query runs 5,000 prefix scans
  for absent keys between those rows.
- **Expected:** an update of the other service takes some tens of milliseconds. **Got:** 2.6 and 3.1 s, on tmpfs.
- **Runs:** 2 of 2. **Control:** as many empty scans after the last row: 0.02 s. It also passes while the row cache has room.
- **Cause (from reading):** each seek (ssc-store/src/tree/access.rs `seek_range`, table/cursor.rs `seek`) reads the block of the next entry, which is outside the range.
