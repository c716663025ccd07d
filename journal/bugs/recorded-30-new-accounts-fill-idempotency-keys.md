# recorded-30: New accounts fill the idempotency keys of a service (open)

Listed in [suspected-bugs.md](../suspected-bugs.md) by a model's review of an earlier version.

**How it shows.** While fresh accounts flood a service with keyed updates, the keyed update of a first-time user fails with `StorageFull`. Nothing is lost.
Owners and the accounts that the service knows keep [their reserve](../../crates/ssc-execution/src/resources/shares.md#idempotency-keys).

**Why no fix exists.** Let n new accounts send one keyed update each within a retention period, and let the group run a of them.

1. Accounts cost nothing, and a flood can send the very request that a user would. The state has no address of a client. So for a user at a random position, any rule succeeds with probability a / n.
2. Each of the a updates must not run again, and its retry must get its outcome. With outcomes of b independent bits, and a probability e of taking a new key for a used one, that takes a × (b + log2(1 / e)) bits.
3. So a state of M bits serves at most M / (n × (b + log2(1 / e))) of the users, which tends to 0 as the flood grows.

By default a service has 36 GiB, and a group runs about 25,000 updates/s, or 2.2 billion per period. That leaves 18 bytes per key for its digest, the digest of its argument and its outcome.
Only the service can tell a user from the flood. An update that its hook refuses takes no key.

**Attempts.** [A patch](../../experiments/idempotency-keys/variants.patch) has two variants, and the test that measures them. It floods a service with a limit of 256 KiB for three periods of 200 blocks, and follows one random account
per block of the last two.

| Of 400 users: served, and retries that got the outcome | 5 accounts per block | 20 | 100 |
|---|---|---|---|
| Unchanged | 384, 384 | 103, 103 | 19, 19 |
| A lottery by the key's digest for the paced reserve | 383, 383 | 101, 101 | 19, 19 |
| Records of 32 bytes without an outcome, for unknown accounts | 400, 135 | 391, 0 | 80, 0 |

The unchanged group already gives a / n: it runs 2,000 of 8,000 and of 40,000 updates. Small records move the threshold by a factor of four, and break the promise for retries. Evicting keys early, or running an update
without its key, would let a retry run twice.

**Test.** `flood_of_fresh_accounts_does_not_block_a_first_time_user` is expected to fail.
