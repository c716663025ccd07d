# tools-5: A restored group that loses f + 1 disks before its first certificate cannot be recovered

**Status.** Open. No fix has been tried. [recover_fails_on_restored_group.py](../known-bugs/tools/recover_fails_on_restored_group.py) is expected to fail.

**Found by** a model, as the tester "tools". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang. **Promise:** O25. It reproduces an earlier lead.
- **Steps:** Restore a backup on four hosts. Start two members with their restored data and two with empty directories (lost disks, or another `--data-dir`).
  Run `ssc cluster recover --confirm`.
- **Expected:** With f + 1 survivors the group restarts and loses nothing.
- **Got:** All four stay in `starting`, and `recover` fails with "still catch up with height 10; repeat the command". The empty members close each connection
  with "a handover lock has an invalid signature", and `ssc status` says "Check the network". The backup itself is intact.
- **Runs:** 3 of 3. **Control** (the group serves once before the loss): passes.
- **Cause:** Not traced beyond the log line. The restored members announce a lock on the uncertified block of the restore (`ssc-consensus/src/proof.rs:40,117`),
  which a member without state cannot verify. J55 calls this transient, but only a certificate ends it, and that needs the empty members.
