# clients-2: the Rust client returns `Invalid` for an update that ran

**Found by** a model, as the tester "clients".

**Symptom.** An application with the first cluster file submitted a stored request for an added group again while the original group was down.
It got `Invalid("group 1 is not in the registry")`, which says that the update never ran.

**Cause.** A failed search for a group counted as proof that the group does not exist.

**Fix.** Only answers of a quorum of every known group prove that. One quorum is not enough, because a group that was down learns records late.
Otherwise the client repeats the search until `connect_timeout`, and returns `Unavailable`.

**Test.** `unknown_group_is_invalid_only_if_every_known_group_has_answered` in `ssc-cli`. It gets `Invalid` without the fix.

**Cost.** A request for a group that does not exist asks all groups instead of one. Concurrent requests share a search.
