# recorded-30: New accounts fill the idempotency keys of a service (open)

Listed in [suspected-bugs.md](../suspected-bugs.md) by a model's review of an earlier version.

**How it shows.** While fresh accounts flood a service with keyed updates, the keyed update of a first-time user fails with `StorageFull`. Nothing is lost.
Owners and the accounts that the service knows keep [their reserve](../../crates/ssc-execution/src/resources/shares.md#idempotency-keys).

**Why it stays.** Accounts cost nothing, so the group cannot tell the first request of a user from one of the flood, and its space is finite. Each option was
rejected by reasoning:

| Option | Result |
|---|---|
| Evicting keys early | A retry runs twice |
| Running the update without its key | The same |
| A compact filter instead of records | A false positive refuses an update as "has run", and no reply is kept |
| A larger limit, or a lottery among unknown accounts | A faster flood has the same effect |

Only the service can tell them apart. An update that its hook refuses takes no key.

**Test.** `flood_of_fresh_accounts_does_not_block_a_first_time_user` is expected to fail.
