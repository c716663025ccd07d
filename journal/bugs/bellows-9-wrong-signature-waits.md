# bellows-9: a wrong signature waits for group 0

**Found by** a model, as the tester "bellows".

**Symptom.** While group 0 was paused, the status 400 for a wrongly signed request to group 1 took 4.8 s.

**Cause.** Since the fix of topology-6, the gateway asked group 0 whether the group of the request was retired.

**Fix.** It asks that group itself, and the others only if no quorum has answered after 250 ms.

**Test.** `search_for_a_successor_asks_the_group_itself_first`.

**Cost.** A gateway learns a retirement 250 ms later in this way. A wrong signature without `?group` still costs one status request per member of one
group, within the rate limit of its address.
