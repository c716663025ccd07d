# recorded-33: three audits reported stalls of 8 to 10 s

**Found by** a model, in the [promise check of version 4](../promise-check-version-4.md#runs).

**Symptom.** Three of eight runs with `--cluster-operations` printed a longest stall of 8.1, 8.9 and 10.3 s. They kept no record.

**Cause.** The TypeScript client, together with the audit's measure. The audit reports the longest gap between the answers of a group in a round, and at the end of a round it sends
no new requests. After a retirement, a client with old keys needs a route check. If that met an outage, the next came 15 s later. If the round ended meanwhile, the rest of that delay counted as a stall of a group that had nothing to do.

**Fix.** `a3f8d123`, which is part of version 4 and came after all three runs, repeats the check after 250 ms. Nothing else was changed. Without the records, the attribution of those three runs is an inference.

**Test.** `growth.test.ts` fails the first route checks of a read.

## The reproduction

A copy of the audit kept its records and logs, and the time of each kill, start and pause. Its rounds were a closure, a retirement, and then 12 rounds of one fault each: `KillAll`, `OutageKill`, `OutagePause` and `Flapping` in turn.

| Replicas | Client | Longest stalls, s | Operations above 8 s |
|---|---|---|---|
| Version 4 | Version 4 without `a3f8d123` | 12.5, 11.5, 10.8 | 29 of 57,162 |
| Version 4 | Version 4 | 1.5, 0.9, 0.9 | 0 of 62,505 |
| `f14a853f` | `f14a853f` | 1.1, 1.1, 1.0 | 0 of 53,718 |

The three long ones are the three rounds with `KillAll`. Each began within 0.4 s after the workers had been told to stop, with all members running, and ended with an update of a service of the retired group that had taken over 15 s.

With the usual faults except the upgrade, that old client had 12 to 20 operations above 8 s in each of four runs, with seeds 1, 1, 4 and 6. Only one of those delays outlasted its round, as a stall of 3.6 s. So the same seed shows it only at times.

## The stalls that remain

These are whole runs on `f14a853f`, with the options of the promise check, at a load average of 45 to 250 on 32 cores. None had a violation.

| Seed | Groups | Longest stall, s | What the audit did to that group meanwhile |
|---|---|---|---|
| 1 | 3 of 4 | 2.6 | `OutageKill` kept two members down for 1.5 s |
| 4 | 3 of 4 | 4.1 | An upgrade had four kills of two members within 2.7 s |
| 5 | 3 of 4 | 1.7 | An upgrade had four kills of two members within 1.3 s |
| 6 | 3 of 7 | 3.4 | An excusal had three kills of three members within 2.1 s |
| 10 | 3 of 4 | 1.8 | A replacement overlapped with a kill of all members |

Each ended at most 1.7 s after the last restart. Seed 4 also had a stall of 3.3 s without a kill, and nine operations of 8 to 11 s. Those were the host's: a separate audit stalled for 2.4 s in the same second, and made as few as 3 blocks per second
during the slow operations. A probe beside all runs had 30 of its 59 delays above 150 ms in those 40 s, with `fdatasync` calls of up to 0.6 s.

**Cost.** None.
