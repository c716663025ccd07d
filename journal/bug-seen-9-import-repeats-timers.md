# seen-9: Timers that have fired since an export fire again after its import

**Status.** Open. No fix has been tried. [import_repeats_timers.py](../known-bugs/repro/import_repeats_timers.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** repeated effect. **Promise:** S9; see X7. docs/services.md documents it for a copy.
- **Steps:** Set 5 timers that call another service. Export, let them fire, and run `import --replace --force`.
- **Expected:** 5 calls, or a refused or paused import. **Got:** 10 calls, and no warning.
  The same happens **without `--force`** (`--unforced`), and under another name (`--copy`).
- **Cause:** The import restores all timers of the file. `--replace` checks only the timers that the present service still has.
