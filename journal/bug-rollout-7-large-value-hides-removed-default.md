# rollout-7: One large value in another storage field disables the check for a removed default

**Status.** Open. No fix has been tried. [large_value_hides_removed_default.py](../known-bugs/rollout/large_value_hides_removed_default.py) is expected to fail.

**Found by** a model, as the tester "rollout". This is its report; the cause comes from reading the code of that time.

- **Kind:** unreadable record; incomplete fix of deploy-6 (version 2 refuses the first upgrade; exit 2). **Promise:** safe writes and upgrades
  ("running out of fuel is never a pass"). The manual's "if it reaches none" comes close, but here the first value of the field has the struct.
- Script `large_value_hides_removed_default.py`.
- **Steps:** Those of deploy-6, with an unrelated `Cell` that holds an ordinary struct with 100,000 IDs (30,000 pass).
- **Expected:** A refusal.
- **Got:** Exit 0. The old record fails with "missing field `share_count`".
- **Cause:** All fields share `probe_budget` (40 million fuel), and each probe decodes a whole value, for every struct with only required fields.
