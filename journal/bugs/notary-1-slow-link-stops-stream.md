# notary-1: a slow link between two groups stops their stream

**Found by** a model, as the tester "notary".

**Symptom.** At 10 Mbit/s between two healthy groups, 2 of 5 accepted calls of 1 MB had not run after 100 s, while the link carried 123 MB. Version 2 has the bug.

**Cause.** A puller took a stream over 440 ms after a probe, also from the server that it already used. It then dropped the slices of the earlier subscription that
were in transit, and the server sent its window again. A slice that took longer than the takeover was never accepted.

**Fix.** A puller accepts a slice of an earlier subscription that continues the stream, after verifying its signature, and charges it to the current window.
It subscribes to its current server again only for a probe that arrives 800 ms after the last slice, subscription or window extension.
The interval of the [probes beyond the links](seed-2-lagging-members-cover-stream-links.md) grows with the size and the age of the backlog.

**Test.** `slow_links` in `ssc-messaging`. With processes, the 5 calls took 11 s and 14 MB, and 400 calls of 10 KB at 4 Mbit/s took 22 s and 11 MB.

**Cost.** A puller holds up to two windows instead of one. A slow link looks like a throttling server, so several links still carry a copy each: three between groups of 4.
If faulty and lagging members cover all links, a stream with a backlog of 2 MiB waits 2 minutes per further probe instead of 5 s.

**Failed attempts.** With those probes every 5 s, a simulated backlog took up to 45 times its transfer time at 1 Mbit/s. An interval of twice the last wait for an
acknowledgement failed the test of seed-2. One from the age of the backlog alone left a factor of 25.
