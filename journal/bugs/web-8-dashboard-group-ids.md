# web-8, web-9: the dashboard after a shrink or a suspension

**Found by** a model, as the tester "web".

**Symptom.** The page failed for good once a group other than the highest was retired (web-8). After its process was suspended for 9 s, it showed a
total outage for one poll (web-9).

**Cause.** The page used the ID of a group as an index. And a poll used the connections that the replicas had closed meanwhile.

**Fix.** Tiles and cells use the index of a group in the snapshot. A status request is repeated once after a failed connection.

**Test.** `the groups 0, 1 and 3 each have their tile, their replicas and their cells`, in Chromium, and `connections that the replicas have closed
during a suspension are no outage` failed before.

**Cost.** A second dial for each replica that refuses connections.
