# burin-2: a scrub keeps the name of a deleted service whose timer has waited

**Found by** a model, as the tester "burin". No release had it.

**Symptom.** A timer waited for disk space, and its service was deleted. After a successful scrub, the state files still had the name of that service.

**Cause.** The waiting task had the name, and only its retry deleted it. That takes up to 60 s, or as long as the disks are full.

**Fix.** The task has only the ID of its service. One record per service has the name, and `erase_timers` deletes it, which a scrub awaits. A retry drops a task without that record.

**Test.** `scrub_removes_the_name_of_a_deleted_service_whose_timer_has_waited`.

**Cost.** A service whose timer has ever waited keeps that record until it is deleted or moved. The table `WaitingTimer` of version 5 has another layout.
