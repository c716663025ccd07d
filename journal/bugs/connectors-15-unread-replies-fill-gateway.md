# connectors-15: One anonymous address that does not read its replies takes a gateway to 2.4 GiB

**Found by** a model, as the tester "connectors".

**Symptom.** 250 unread responses of one address took a gateway to 2.4 GiB.

**Cause.** Responses counted against no budget.

**Fix.** A response or a grant above 16 KiB counts against the budget for bodies from before its conversion until its connection has written it.

**Test.** `unread_responses_count_against_the_memory_of_their_address` in `ssc-cli`.

**Cost.** An address with about 50 MB of responses in progress gets 503 for further large ones, also for an update that ran, which it sends again. No
attempt failed.
