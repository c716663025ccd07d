# reamer-6, reamer-7: An import into a group of version 4 loses the checks of arguments

**Found by** a model, as the tester "reamer".

**Symptom.** A service whose undo had withdrawn `Payment.currency` was exported from an upgraded group, and imported into one of version 4. After the upgrade, it stored 100 USD as 100 EUR. An imported timer ran with a rounded float.

**Cause.** Version 4 stores the history of the interface, but not the flag that makes version 5 apply it.

**Fix.** `ssc service import` refuses such an export until all groups have version 5. Deriving the flag in the conversion would read the metadata of all services
during the pause, and version 4 would truncate arguments until then.

**Test.** `only_an_export_with_restricted_arguments_needs_version_5_in_all_groups` tests the rule. Only the tester's scripts test its use by the command.

**Limit.** The `ssc` of version 4 and `Client::import_service` make no such check. The next deployment of the service restores the flag, but not the marks of its timers.

Both scripts now end at that refusal, which they count as a failed setup.
