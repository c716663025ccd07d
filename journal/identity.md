# Device keys, idempotency keys and wrong clocks

**Problem.** A signed request runs at most once, but only its exact bytes, and only for minutes. A phone that is offline
for an hour, a second device and a wrong clock all need a new signature, which could pay twice. These choices were
reasoned, not measured.

| Question | Options | Choice |
|---|---|---|
| Where a delegation lives | Registered in every group; in each request | In the request. Its check needs no state, because the request must expire no later. The price is a second signature check, and no revocation list |
| What a device may do | All but a list; only a list | Only calls, subscriptions and lookups, so a new action is denied by default. Inside execution it is another `Caller` variant, so no check for an owner matches it |
| A retry while the first runs | An error; waiting | It waits, with a pending record of its own. Beyond 8 waiting retries, the client polls |
| Which outcomes bind a key | Only those with an effect; all; all but rejections | All but rejections. An `Err` must not turn into a payment on a retry, and a paused service must not use up a key for a day |
| A full table | Evict the oldest; refuse new keys | Refuse. An eviction is a double payment |
| Counting records that expire | A sweep that deletes them; buckets that expire with them | 25 buckets per service and group. The count is at most an hour late |
| Where the time comes from | The replica's decline; a certified block | The block. The decline was removed: through a gateway it became status 504, which a client retried for a minute, and a false time would have produced a request that is valid next year |

The first plan signed again after every `ExpiryTooLate`, since the group had not accepted the request. But a gateway can
keep that request and relay it an hour later, when its expiry is valid. A second signature is safe only under an
idempotency key that outlasts the first expiry. `RetentionPassed` is no better: a phone that slept cannot tell it from a
request that ran.
