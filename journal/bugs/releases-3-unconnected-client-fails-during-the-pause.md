# releases-3: a client without a connection fails during the pause of an upgrade

**Found by** a model tester, on real processes of version 4.

**Symptom.** A gateway that has not used a group answers 503 at once during its pause, and a new command gives up after 5 s.

**Cause.** Only a session that existed at the handover noticed it. A client without any connection failed before another group could tell it, and `connect_timeout` ignored the pause.

**Fix.** A session takes the last upgrade of its group from the registry, also at its creation. Without a connection it counts the pause from the time of the handover's header, so that an old upgrade delays no failure. The first operation after 10 s without any waits 1 s for the records of another group. The connect timeout is 10 s longer while an upgrade is pending or pausing.

**Not fixed.** In a cluster of one group, no other group can tell a pause from an outage. Gateways of version 4 keep the bug, so the manual replaces them first.

**Test.** `gateways_without_a_connection_to_the_group_wait_for_its_pause`.

**Cost.** With `fail_fast`, the first failure for an unreachable group that was idle comes 1 s later.
