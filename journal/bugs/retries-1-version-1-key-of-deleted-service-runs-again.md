# retries-1: a key of version 1 runs twice if its service was deleted before the migration

Found by a model, as the tester "retries". The wallet was created again after `ssc migrate`, and the retry paid the shop a second time.

**Cause.** The key survived as an unassigned key, but only the provenance of a service or a former state led to it, and the name had neither.

**Fix.** `find_former_key` also looks a new key up among all unassigned keys under the name of its service. A hit gets `Failed` with `Aborted` and `has_committed`.
A conversion would not cover clusters on version 2, whose migration has dropped the name.

**Test.** `version_1_keys::key_of_a_service_that_was_deleted_before_the_migration_does_not_run_again`, from both releases and through a growth.
It fails without that lookup.

**Cost.** One more read per new key, and two until the unassigned keys expire. Version 1 recorded no effects, so such a key with an `Err` does not run again either.
