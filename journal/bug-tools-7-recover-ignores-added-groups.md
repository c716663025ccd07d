# tools-7: `ssc cluster recover` prints "All streams of the group continue" for a broken stream with an added group

**Status.** Open. No fix has been tried. [recover_ignores_added_groups.py](../known-bugs/tools/recover_ignores_added_groups.py) is expected to fail.

**Found by** a model, as the tester "tools". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer (rank 3). **Promise:** O26; docs/operations.md ("names the broken and the unverified ones").
- **Steps:** Grow to two groups. Group 0 loses three disks and blocks that group 1 has seen, and group 1 is down. Recover group 0 from a machine that has the
  cluster file without `cluster.toml.history`.
- **Expected:** "The streams with group 1 are NOT VERIFIED".
- **Got:** The plan warns about group 1, but the final verdict is "All streams of the group continue." They are broken.
- **Runs:** 2 of 2. **Control** (two groups from the start): passes.
- **Cause:** `verify_streams` (`ssc-cli/src/recover/streams.rs`) takes its peers from the locally stored registry. `run_recover` should always fetch it (see operations-5).
