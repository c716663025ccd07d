# ledger-1: Two ways in which a new member never joins

**Found by** a model, as the tester "ledger", which saw each once.

| Symptom | Cause | Fix |
|---|---|---|
| `ssc cluster resize` accepted a new member with the address of a staying one, and then waited until its timeout | Only the form of an address was checked | Before it is signed, each update is checked for a new member at the address of a staying or a joining one, in any letter case. That covers `resize`, `replace` and `grow` |
| `ssc node join` exited if it started while all replicas were down, after it had printed that it waits | It connected like the commands that must not wait | It warns, and waits |

**Test.** `member_joins_although_it_starts_during_an_outage_but_not_at_the_address_of_another` and `no_new_member_gets_the_address_of_a_staying_or_joining_one`.

**Limit.** Two names of one host are not recognized. `set-address` got its check with [rivet-8](rivet-8-join-of-added-group-exits.md).
