# ledger-1: Two ways in which a new member never joins

**Found by** a model, as the tester "ledger", which saw each once.

| Symptom | Cause | Fix |
|---|---|---|
| `ssc cluster resize` accepted a new member with the address of a staying one, and then waited until its timeout | Only the form of an address was checked | `resize` and `replace` refuse the address of a member that they do not replace, before they sign |
| `ssc node join` exited if it started while all replicas were down, after it had printed that it waits | It connected like the commands that must not wait | It warns, and waits |

**Test.** `member_joins_although_it_starts_during_an_outage_but_not_at_the_address_of_another`.
