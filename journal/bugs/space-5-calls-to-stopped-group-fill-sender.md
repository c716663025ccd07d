# space-5: Calls to a group without quorum take all space for growth in the healthy sender

**Found by** a model, as the tester "space".

**Symptom.** After a burst of calls to a group without quorum, their source refused a row of 10 bytes for the whole outage.

**Cause.** Outgoing calls were compared only with the reserve, so they could take all space for growth.

**Fix.** The calls in one stream leave as much space for growth as they take, or stay within one allowance. `limit_outgoing_calls` withholds the credit for further ones.

**Test.** `calls_to_a_group_without_quorum_leave_their_source_space_for_growth` in `ssc-execution`.

**Cost.** On small disks, a burst gets `NoCredit` earlier. One block may still take 7/8 of the space for growth, so that a single large fan-out is not refused.
