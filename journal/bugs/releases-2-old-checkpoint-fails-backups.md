# releases-2: one member without a checkpoint of the new version fails every backup

**Found by** a model, as the tester "releases".

**Symptom.** After an upgrade, each `ssc backup create` failed while one member was cut off from its peers.

**Cause.** The version of the pinned checkpoint was checked after the choice of the member, with an error that allowed no other attempt.

**Fix.** The pin checks it, so the next member is asked. The later check, for an upgrade during the backup, starts another attempt.

**Test.** `pin_skips_a_member_whose_checkpoint_precedes_the_upgrade`.

**Cost.** If no member has such a checkpoint yet, the command fails after some seconds instead of at once.
