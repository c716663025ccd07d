# detour-3: a replacing import takes another service for the same history

**Found by** a model, as the tester "detour".

**Symptom.** Two services had emitted the same last event in one block. After a forced import of one over the other, a subscriber continued without a gap.

**Cause.** One equal event counted as proof of one history, but the services of a group share their block times.

**Fix.** That evidence counts only for an export of the same name.

**Test.** `equal_last_event_of_another_service_does_not_show_one_history` failed before.

**Cost.** A copy that returns under its first name needs the service ID for all indices. No attempt failed.
