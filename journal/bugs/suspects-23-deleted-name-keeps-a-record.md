# suspects-23: a deleted name that had events keeps a record (partly fixed)

**Found by** a model, as the tester "suspects".

**Symptom.** The 64-bit hash of such a name and two indices stayed in the state, without a bound, also after a scrub.

**Cause.** A subscriber without a service ID must get a gap for an index of an earlier service of the name, however late it returns. So nothing may delete the record.

**Fix of the growth.** A group counts these records. At 1,048,576, or one per KiB of `group_storage_bytes`, a further name is merged into the record of its bucket, which has 1/65,536 of all hashes, together with the
other names of that bucket. A bucket's record applies to all its names, and a move copies it. A merge only widens the ambiguous indices, so no gap is lost.

**Tests.** `bounded_records_keep_all_indices_through_moves` compares random writes and moves with a model. `records_of_deleted_names_are_bounded_and_their_indices_stay_ambiguous_after_a_move` deletes 48 names
of four buckets with a limit of 16, and keeps at most 20 records. It fails without the limit, and if a move omits the record of a bucket.

**Cost.** A new state record, and a second get per subscription without an ID. Below the limit no result changes. Beyond it, a subscriber without an ID gets a false gap in a merged bucket. Each merge frees the records of its
bucket, so about half of the buckets are merged at twice the limit. Records of version 4 are not counted.

## The hash after a scrub: open

No state can both give that gap and hide the name. It must answer "gap" for the deleted name, and so confirms a guess unless it also answers "gap" for names that never existed.
With a false gap for a fraction p of those, it confirms a guess with odds of 1 / p. So only p = 1 hides it, and then each subscriber without an ID starts again at 0 whenever it resumes.

| Option, none of them built | Assessment |
|---|---|
| Delete the record at a scrub, or let it expire | That subscriber then skips events of the later service without a gap |
| Merge all records into their buckets at a scrub | After 10,000 deletions, 14% of the services give false gaps, and a bucket still confirms a guess with odds of 7 |
| A limit of 16 records per bucket, without a counter | Anybody who may create services could choose 17 names that give another service false gaps |
| Start each new service above all deleted indices | Indices start at 0, on which deployed modules and clients rely |

`scrub_removes_the_hash_of_a_deleted_name_that_had_events` is the expected failure.
