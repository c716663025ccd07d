# slow-readers: A gateway charges each slow reader for events that they share (open)

**Found by** a model, by reading.

**Symptom.** Of 1,000 readers at 40 KB/s with batches of 256 KB, a gateway ended 302 streams at 181 MiB of memory, and none of 200 readers. They can resume at their cursor.

**Cause.** A chunk whose write outlasts the timeout counts against the share of its address for each reader. A reader that lags by 10 s also loses its lease, and each backlog of its next grants counts in the same way.

**Attempt.** [A patch](../../experiments/shared-chunks/README.md) counts a chunk once in the total and once per address. On real processes, 400 readers of one address read 720 KB at 40 KB/s, with a timeout of 2 s.
Exactly 178 streams ended early, with and without it. With it they ended in order, because the share holds only 222 backlogs. Readers share a backlog only if they ask for it at the same time,
so a fix needs a cache of backlogs.

**Test.** The expected failure `slow_readers_of_one_chunk_stay_within_the_share_of_their_address`.
