# recheck-7: a tuple of large integers and floats hides that a set was a list

**Status.** Open, and no fix was tried. [wide_scalars_hide_former_list.py](../known-bugs/evolve/wide_scalars_hide_former_list.py) is expected to fail.

**Found by** a model, as the tester "recheck". The fix of sleepers-7 reopened this case of pending-3.

**Symptom.** After a migration, a `Vec<(u64, f64)>` beyond the decoding budget became a set that is ordered by the integer alone, and lost an element.

**Cause.** `build_probes` finds no head to widen, so `was_list` is false. The first two probes alone could decide that case.
