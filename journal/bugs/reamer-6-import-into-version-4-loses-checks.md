# reamer-6, reamer-7: An import into a group of version 4 loses the checks of arguments

**Found by** a model, as the tester "reamer".

**Symptom.** A service whose undo had withdrawn `Payment.currency` was exported from an upgraded group, and imported into one of version 4. After the upgrade, it stored 100 USD as 100 EUR. An imported timer ran with a rounded float.

**Cause.** Version 4 stores the history of the interface, but not the flag that makes version 5 apply it.

**Fix.** Such an export ends with an empty format, which version 4 refuses as malformed and version 5 skips. So the importing group refuses it, whichever client sends it.
No service moves between groups of different versions, so an import is the only way into such a group. `Client::import_service` replaces that refusal with its cause.

| Option | Assessment |
|---|---|
| A check in `ssc service import` | The first fix, now deleted. The `ssc` of version 4 and `Client::import_service` passed it by. It also refused an import into an upgraded group while any other had version 4 |
| Derive the flag in the conversion | It reads the metadata of all services during the pause |
| Derive it when the first task of a service starts | It costs each service of version 4 a read and a write. Like the previous option, it lets version 4 truncate arguments until its upgrade, and cannot restore the marks of timers |
| **An entry that version 4 refuses** | Chosen |

**Tests.** `no_client_imports_a_service_without_its_argument_checks` runs both real binaries. `export_has_the_marker_that_version_4_refuses_exactly_if_its_service_restricts_arguments` needs none. Both fail without the entry.

**Cost.** Two bytes in such an export. A client of version 4 prints only "a storage format is malformed". The tester's scripts end at the refusal, which they count as a failed setup.
