# keys-7: the started invocations of two services fail a small one of a third

**Found by** a model, as the tester "keys". The fix of [suspension-1](suspension-1-neighbour-fails-started-invocations.md) introduced it.

**Symptom.** The jobs of two services allocated memory after their first await. A transfer of a third service then failed with `LimitExceeded` after its debit.

**Cause.** Each service could continue its invocations up to 9/16 of `max_suspended_bytes`, so two took the whole 9/8.

**Fix.** New invocations end at the limit, and the growth of large services at 17/16 of it. In the last sixteenth, a service must leave as much unused as it holds.
An invocation that does not grow always continues. `suspension_limit.rs` has the rule.

**Tests.** `growth_of_other_services_fails_no_small_started_invocation` and `new_invocations_leave_a_sixteenth_of_the_limit_for_the_growth_of_any_service` (seeded).
The first fails with the rule of suspension-1, and both with that of version 2.

**Cost.** The growth of two services still makes the group refuse new suspensions, with nothing committed, which version 2 did not. That follows from failing
new invocations before started ones. Each further growing service can halve the last sixteenth, so enough of them still fail an invocation that grows.
