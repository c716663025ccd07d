# courier-4: two faulty members of seven make a client report `Invalid` for an update that ran

**Found by** a model, as the tester "courier".

**Symptom.** After a resize from 4 to 7 members, two faulty ones withheld its records from a client with the first cluster file, ran its update, and
declined it as invalid.

**Cause.** The client believed f + 1 declines, with the f of its own registry. The set of those members also survived a resize to a smaller f.

**Fix.** Validity needs no state, so the client checks it itself, with the function that replicas use, which has moved to `ssc-types`. It does so at
the first such decline. If the request is valid, the member has lied and is suspected. No members are counted.

**Test.** `request_is_invalid_only_if_the_client_itself_finds_that` failed before. It replaces the test of the f + 1 rule.

**Cost.** One check of the signatures per decline of this kind, and none otherwise.

**Not changed.** "Group N is not in the registry" rests on a quorum of each group in the client's registry. The threat model already lets such a
quorum of an earlier epoch sign anything for that client.
