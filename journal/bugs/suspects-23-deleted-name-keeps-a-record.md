# suspects-23: a deleted name that had events keeps a record (open)

**Found by** a model, as the tester "suspects".

**Symptom.** The 64-bit hash of such a name and two indices stay in the state, outside all quotas, also after a scrub.

**Why it stays.** A subscriber without a service ID must get a gap for an index of an earlier service of the name, and none for an index of a service whose name is new. Any state that gives both answers tells whether a guessed name has existed.
With a false gap for a fraction p of the new names, it still confirms a guess with odds of 1 / p.

| Option, none of them built | Assessment |
|---|---|
| Delete the record at a scrub, or let it expire | That subscriber then skips events of the later service without a gap |
| Merge the records into 65,536 buckets at a scrub | It bounds the size. After 10,000 deletions, 14% of the new services give a false gap for an index from a reply, and a bucket still confirms a guess with odds of 7 |
| One record per group | After one scrub, each new service gives such false gaps |
| Start each new service above all deleted indices | Indices start at 0, on which deployed modules and clients rely |
| Count the record against the group's storage | Nothing could free it. The disk levels already count it |

**Test.** `scrub_removes_the_hash_of_a_deleted_name_that_had_events` is the expected failure.
