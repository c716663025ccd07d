# leads-10: An interrupted `ssc node init` leaves a copy of the key share that no rotation erases

**Status.** Open. No fix has been tried. [temporary_file_keeps_share.py](../known-bugs/leads/temporary_file_keeps_share.py) is expected to fail.

**Found by** a model, as the tester "leads". This is its report; the cause comes from reading the code of that time.

- **Kind:** security; low (mode 0600, and a window of one fsync). **Promises:** O20 ("key files keep no old share"), O35.
- **Steps:** SIGINT reaches `ssc node init` during the fsync of its key file. Repeat the command, start the group, and run `ssc registry rotate-key 0`.
- **Expected:** no file in `keys/` has the old share.
- **Got:** `keys/.tmpXXXXXX` still has it, so it also reaches every later backup of `keys/`.
- **Runs:** 2 of 2. **Control** (no interruption): passes, 1 of 1.
- **Cause:** `create_private_file` uses a random temporary name (`crates/ssc-client/src/files.rs:141`, `:148`), and nothing deletes leftovers.
