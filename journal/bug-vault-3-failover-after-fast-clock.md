# vault-3: If a leader with a fast clock is killed while a follower's clock is slow, the group commits nothing for 1 to 3 s

**Status.** Open. It is the price of [twins-2](bug-twins-2-slow-clock-stops-group-time.md), without which the time of that group stands for 4.8 s. No fix has been tried. [failover_after_fast_clock.py](../known-bugs/vault/failover_after_fast_clock.py) is expected to fail.

**Found by** a model, as the tester "vault". This is its report.

- Kind: delay. Rank 3. Promise: C2 ("A killed leader is replaced at once"), C25 with A5 (the three remaining clocks agree within 5 s).
- Steps: the leader's clock is 4.8 s ahead, and one follower's is 1.5 to 4 s behind. The group serves normally. Kill the leader, and send a request.
- Expected: about 0.05 s. Got: 2.2 to 2.4 s and two more view changes (follower at -4 s), 3.3 s (-2 s), 1.2 s (-1.5 s).
- Runs: 5 of 5. Control (the leader's clock is correct): 0.07 s. the code before that commit and version 2: 0.04 and 0.06 s.
- Cause: `ProposalClock::compute_time` leads the own clock by up to 4 of the 5 s of skew, so a voter that is over 1 s behind the new leader refuses its blocks, and the quorum needs that voter.
