# callers-10, topology-9: a group that is added after a retirement lacks the retired group's routes

**Found by** models, as the testers "callers" and "topology".

**Symptom.** While group 0 was down, a TypeScript client with the first keys could not reach a former service of the retired group 1 in the healthy
group 2.

**Cause.** Only the retired group had sent its pages, to the peers of its time.

**Fix.** Its successor sends the stored certificates to each group that may have been added later, whenever it sends its own pages. The receiver
verifies them with the retired key. Version 4 would drop that message, so it is sent once all groups have version 5, and the end of an upgrade repeats
the publication.

**Test.** `clients with old and new keys find the services of retired groups` pauses group 0 after such a growth. The execution test of an added group
checks that it refuses an unsigned page. The failure before the fix was seen with the testers' scripts.

**Cost.** The appended stream message `RetiredPage`: 64 per retired group and later group, again after each key change of the successor. Each group
publishes its pages once more after an upgrade.
