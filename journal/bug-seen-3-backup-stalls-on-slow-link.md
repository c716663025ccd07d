# seen-3: A backup over a link of 2 Mbit/s discards what it receives, and does not finish

**Status.** Open. No fix has been tried. [backup_stalls_on_slow_link.py](../known-bugs/repro/backup_stalls_on_slow_link.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang. **Promise:** docs/backup.md, `create`.
- **Steps:** Back up 10.5 MB through a proxy with 250 kB/s.
- **Expected:** About 42 s. **Got:** After 100 s it has received 24.6 MB and stored 2.7 MB. It reports all healthy members as unreachable, and takes a new cut.
  With `--max-bytes-per-s 200000` (`--limited`) it finishes.
- **Cause:** The concurrent requests of `ssc-backup/src/file_copy.rs` (4 of 512 KiB per file) each have the fixed `STATUS_TIMEOUT` of 5 s
  (`ssc-client/src/session.rs:266`), also while bytes arrive. A failed file starts again at offset 0.
