# recheck-7: a tuple of large integers and floats hid that a set was a list

**Found by** a model, as the tester "recheck". The fix of sleepers-7 had reopened this case of pending-3.

**Symptom.** After a migration, a `Vec<(u64, f64)>` beyond the decoding budget became a set that is ordered by the integer alone, and lost an element.

**Cause.** `build_probes` found no head to widen for its third probe, so `was_list` was false.

**Fix.** That probe clears the upper half of an 8-byte integer. For an element without an integer or a string, the first two probes decide. No attempt failed.

**Test.** `former_list_is_found_without_a_head_to_widen` fails without the fix.

**Cost.** Under an alias, a set whose sampled element has no integer or string counts as a former list. Its values are decoded, so a large one needs `--unchecked-field`.
