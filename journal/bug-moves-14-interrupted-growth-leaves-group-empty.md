# moves-14: A growth after an interrupted one leaves the earlier group without slots, and the earlier command cannot be repeated

**Status.** Open. No fix has been tried. [interrupted_growth_leaves_group_empty.py](../known-bugs/moves/interrupted_growth_leaves_group_empty.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise. **Promise:** O16.
- **Steps:** Kill `ssc cluster grow` to 2 groups before its moves. Grow to 3 groups. Repeat both commands.
- **Expected:** Each group has a third of the slots. **Got:** The groups host 201, 0 and 99 of 300 names. The growth to 3 exits with 0
  both times, and the one to 2 is refused with "cannot shrink".
- **Runs:** 2 of 2. **Control** (no interruption): passes.
- **Cause:** `crates/ssc-cli/src/growth.rs:123-127` plans shares only for the groups of the newest update.
