# faults-4: A returning member whose lost blocks are below the group's trimmed log gets no archive

**Status.** Open. No fix has been tried. [lost_blocks_not_archived.py](../known-bugs/faults/lost_blocks_not_archived.py) is expected to fail.

**Found by** a model, as the tester "faults". This is its report; the cause comes from reading the code of that time.

- **Kind:** other. **Promise:** C24; docs/operations.md, Broken streams, has no exception. The journal admits it as the cost of known-2.
- **Steps:** Three of four members restart from old copies, and write 120 MB. The fourth returns with 20 acknowledged, lost updates.
- **Expected:** It logs an error and moves its files to `abandoned-1/`.
- **Got:** It syncs and serves without an archive. The only copy of those updates remains in a file that the replica no longer needs.
- **Runs:** 2 of 2. **Version 2:** has it too. **Control** (no trimmed log): passes.
- **Cause:** As in 1 and 3: `forks.rs` cannot compare a block below the trimmed log, and then assumes one chain.
