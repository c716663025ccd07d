# hasp-6: an export of version 5 makes a group of version 4 delete another service's module

**Found by** a model, as the tester "hasp". It was never released.

**Symptom.** A group of version 4 imported a service that had an undone module. After its upgrade, deleting that copy deleted the module of another service, and all replicas exited at each call of that.

**Cause.** The exported formats had the group-local IDs of the withdrawn modules. Only the import of version 5 removed them, so version 4 stored IDs for which it held no reference.

**Fix.** An export omits them. A service that version 5 has not deployed or imported also releases none, whatever its file had.

**Test.** The imported case of `timer_that_an_undo_accepts_runs_although_its_type_has_hidden_another_default`, which failed without the fix. Only the tester's script has a group of version 4.

**Cost.** The start of such an export scans the timers of its service.
