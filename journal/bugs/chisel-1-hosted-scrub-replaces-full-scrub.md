# chisel-1, chisel-2: a scrub with `--group` counted as a full one

**Found by** a model, as the tester "chisel". Both are regressions of [the fix of suspects-15](rows-3-scrub-misses-places.md).

**Symptom.** `ssc cluster scrub --group 1` ran while a full scrub waited for the source of a move. The full scrub then succeeded with removed
rows on disk, and so did `--resume` (chisel-1). `--group --resume` did not name the move that it omitted (chisel-2).

**Cause.** A group has one scrub. Only the process that had started it knew that it omitted batches.

**Fix.** The group records the omitted batches. Each poll with `--group` stops the wait for incoming batches, and returns the sources in that record. A full
poll reports `Erasing` until those batches have ended, and then repeats the steps. Starting a new scrub at once was rejected: the two commands would keep
replacing each other's scrub during the outage.

**Test.** `full_scrub_awaits_the_batches_that_a_hosted_scrub_has_omitted`.

**Cost.** One more record, and a second merge if both kinds of scrub overlap during a move.
