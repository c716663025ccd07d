# callers-3, callers-4, callers-8, courier-7, courier-9: TypeScript beside a faulty gateway, a slow link or a corrected clock

**Found by** models, as the testers "callers" and "courier".

**Symptom.** See the table.

**Cause.** See the table.

**Fix.** See the table.

**Test.** `faulty_gateways.test.ts`, `transport.test.ts` and `subscription.test.ts` have one for each row, which failed before.

**Cost.** A stall of a group for over 5 s can now be reported as `EventsWithheldError` within a lease too, which costs one new lease.

| ID | Symptom and cause | Fix |
|---|---|---|
| callers-3 | After status 101, or without a free socket, Node settled no promise, so neither the timeout nor the signal ended an operation | The closure of an exchange ends its wait, whatever the library does |
| callers-4 | A gateway withheld events for a whole lease without a report, because only the last wait counted | The delay of each batch is the time for which the subscriber has waited since its block. Three leases in a row that end at once also change the gateway |
| callers-8 | The status 404 of one gateway ended a subscription, if it was the last error | Only a refusal by all gateways does |
| courier-7 | Below 18 KB/s no attempt could finish a backlog | The attempt timeout triples after each round in which it has interrupted a body from each gateway. Restarting it with each chunk would let a gateway hold an operation with one byte at a time |
| courier-9 | A hop signed with the stale clock correction of its group | Each signature refreshes it, also in `prepareUpdate` |

The options `attemptTimeoutMs: null` and `requestLifetimeMs: null` acted as 0, and now mean the default.
