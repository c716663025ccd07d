# operations-8: a replaced member in the phase `diverged` kept running and kept its share

**Found by** a model, as the tester "operations".

**Symptom.** A member in the phase `diverged` was replaced. Its process kept running, and its key file kept the share.

**Cause.** A halted process did not follow the registry.

**Fix.** It probes the registry, and erases its share and exits once its key is no longer listed.

**Test.** `a_diverged_member_erases_its_share_and_stops_after_its_replacement` in `ssc-cli` failed before.

**Cost.** None. A member with a full disk does so only once it opens again.
