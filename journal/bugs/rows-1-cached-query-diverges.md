# rows-1, design-1: a public query that gets a removed row makes replicas diverge

**Found by** two model testers, independently, on real processes of version 4.

**Symptom.** While reads have a charge and a service erases rows, a repeated public query that gets 8 rows and then a removed one gives replicas different reply roots. One replica halts as `diverged`, or the group certifies nothing more.

**Cause.** The first pass refused a get at `read_count + 1 > limit`, but the get of a dead row did not count. The query cache took `read_count <= limit` as proof that the query fits the first pass. So a replica with the entry answered in the first pass, and one without it in the second.

**Fix.** The cache no longer predicts a limit from a cost. An entry keeps the limits of its run, and answers only under limits that are at least as high. That needs only that a higher limit never changes a reply, which holds because a guest can neither read a limit nor catch its trap. The get of a dead row now counts as a read too. Either change alone passes the test.

Charging [tombstone searches](design-2-uncharged-tombstone-searches.md) made the cost depend on `is_erasing`, which can end without a write. So an entry also keeps that flag. The random test fails without it.

**Test.** `all_imports`, which is not written for this bug: see [the guards](../divergence-guards.md). With both changes reverted (planted fault `cached-get-of-dead-row`), its first version passed, because few of its queries only read. Now half of them do, and it fails within a second.

**Cost.** A query runs once more when the read limit of the first pass falls below that of its entry.
