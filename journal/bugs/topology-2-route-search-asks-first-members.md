# topology-2: the search for routes counts the members of the first cluster file

**Found by** a model, as the tester "topology".

**Symptom.** After two replacements or a resize of the group with the route pages, a client with the first file sent its update to the silent former
group.

**Cause.** `fetch_records` took the members and the quorum from the registry before its first answer, which brings the new ones.

**Fix.** It starts again whenever the members of that group have changed. All searches for records, groups and pages use it.

**Test.** `a_client_with_the_first_file_gets_the_routes_of_a_silent_group_from_a_resized_one` failed before.

**Cost.** One more status request per member, once per client.
