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

## Keys as part of the state of a service

**Problem.** Keys were stored per group under a digest of account, service name and key. After `import --replace`, a retry
got the reply of a deposit that the restored state did not hold. After an import under a new name, it paid twice. These
choices were reasoned, not measured.

| Question | Options | Choice |
|---|---|---|
| Where keys live | Per name; per service ID | One key range per service ID, with the outcome in the record of the key. It can be exported, erased and moved |
| When a key is looked up | At admission; when its update leaves the queue | When it leaves the queue. At admission, a queued replacement makes the service ID the wrong one |
| The name in the digest | None; the name under which the state was created | The first name, which an export carries. Stored digests cannot be computed again, because the key itself is not stored |
| Keys in a snapshot | Preimages; sequence numbers | Sequence numbers, since a completed key never changes |
| A refused device | A key per device; an authorization method; trials | Trials. A key per device pays twice. A new method leaves every deployed service open. Taking any `Err` of a trial as a refusal withholds the outcome of a payment that emptied the account, so trials are compared |
| Fresh accounts | Evict their keys; admit by age; a reserve | A reserve in equal parts for accounts that used the service before it was contended |

## Evidence of admission instead of evidence of a refusal

**Problem.** Taking only a difference between trials as a refusal released the outcome in two cases: the service read the
device before an await and decided after it, or it refused every signer alike.

| Option | Assessment |
|---|---|
| Compare more of the trials, such as continuations | The default stays to release, so each unforeseen form of refusal leaks |
| Only the account key and the first signer, once a module imports `get_device` | Safe, but a service with a list of lost devices loses the retry from an admitted second device |
| Withhold, unless a trial without an await commits as the first update did | Chosen. An admitted second device now needs the account key if a method that reads the device awaits, or fails for a lack of funds |

The first version also withheld the outcome of an awaiting method that never reads the device, if another method of its module does. That
broke ordinary retries from a second device. Such a key now records its module, and is released while trials on that module ignore the device too.

A refusal that commits with a success reply, writes the same storage fields and calls the same methods as the accepted
update, and is the same for the account key and the first signer, cannot be told from an acceptance. The first signer keeps the reply
that the service produced for it unless a trial shows a refusal. Withholding it by default would break the retry of a lost reply.

## First-time users in a full share

A first-time user cannot be told from a flood of fresh accounts that the service lets have effects, and evicting a key is a
double payment. So bounded space implies refusals during such a flood. What can be avoided is that one burst refuses them
for a day. A further reserve is therefore released at a constant rate. Charging such keys to the storage of the service was
rejected, because the flood would then block updates without keys too.
