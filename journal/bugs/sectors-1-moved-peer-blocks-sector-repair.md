# sectors-1: a member with an unreadable log sector never starts if a peer has a new address

**Found by** a model, as the tester "sectors".

**Symptom.** One peer changed its address while the member was down. All three peers served, and the member exited at every start.

**Cause.** The check of [forks-4](forks-4-transient-read-error-cuts-logs.md) asked only at the addresses of the stored registry.

**Fix.** It asks repeatedly, at the addresses of the newest registry that the answers have brought.

**Test.** `unreadable_log::member_finds_a_peer_whose_address_has_changed` in `ssc-cli` fails if the member asks only once.

**Cost.** None. No attempt failed.
