# admin-4: after a migration with a lagging member, one lost host stopped the group

**Found by** a model, as the tester "admin".

**Symptom.** One member was too far behind to be converted, and another host was lost after the migration. The other three stayed in
`starting`, and `ssc cluster recover` failed.

**Cause.** That of [tools-5](tools-5-recover-fails-on-restored-group.md), which has the fix.

**Test.** `migration::lost_host::group_with_an_unconverted_member_and_a_lost_host_recovers` fails for both releases if no member names its checkpoint.
Its member is unconverted through `--without`, with the same outcome `needs_sync`.

**Cost.** The lagging member has no safety record, so such a group needs `ssc cluster recover`, which loses nothing.
