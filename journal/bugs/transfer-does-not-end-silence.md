# A large transfer from a member does not end its mark as silent

**Found by** a model that read the code. It was not seen on real processes.

- **Symptom:** a member whose load reports wait behind a large batch counts as paused, and would lose its next view at once, although its parts arrive.
- **Cause:** `observe_transfer` told only the failure detector of the current leader.
- **Fix:** a part or its acknowledgement ends the silence, like any message of consensus. The standby for missed reports stays, because such a member is slow.
- **Test:** `a_part_of_a_transfer_ends_the_silence_of_its_sender`.
- **Cost:** none.
