# operations-7: A drain counts a peer that cannot vote, so the restart costs the quorum

**Status.** Open. No fix has been tried. [drain_with_non_voting_peer.py](../known-bugs/operations/drain_with_non_voting_peer.py) is expected to fail.

**Found by** a model, as the tester "operations". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (loss of quorum). Promises: the purpose of O23 (by the letter, the peer's phase is `serving`); O40 (no "no margin" warning).
- Steps: group of 4; the clock of 0.3 is 20 s behind. `ssc node drain` on 0.1, then SIGTERM.
- Expected: a refusal, since the manual counts 0.3 as one of the f faults.
- Got: `ssc status` says "4 of 4 replicas serving" (it does warn of the clock), `/readyz` of 0.3 is 200, the drain exits with 0, and the group is unavailable while 0.1 is down.
- Runs: 3 of 3. Control: 2 of 2 pass.
- Cause: crates/ssc-cli/src/drain.rs:138 checks only the phase, and crates/ssc-replica/src/replica/availability.rs:67 reports `Serving` for a replica that refuses every vote.
