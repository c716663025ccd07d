# A drain misjudges the requests that it holds (design-3, suspects-13, courier-11, census-5)

Found by the model testers "design", "suspects", "courier" and "census".

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| design-3 | An expired retry got `Expired` while a drain held the first update with its key, which then ran | `qualify_expiry` compared the expiry with `oldest_request_time`, which each request that overtook the held ones advanced | The comparison is gone: any queued request of the service makes the outcome `RetryExpired` |
| suspects-13 | Replicas declined the update that would have ended a drain | The same field counted the age of a held request as a backlog. Only a client's command hid that, by renewing its own time in each block | The field describes only the lane `Requests`, and the renewal is gone |
| courier-11, census-5 | A held update started 16 s after its delegation had expired | Only the admission checked the expiry | The queued update carries the expiry in the new `Operation::DelegatedUpdate`, and its start is the one place that checks it |

**The same mistake elsewhere.** A retry could overtake its held update and be rejected, for example during a pause, and the first then ran.
While a lane is held, a keyed update that would be refused is now withdrawn, and its client sends it again. A retry under an expired
delegation was rejected although its key had run; it is now withheld.

**Tests.** `lifecycle::upgrades::held_requests` in `ssc-execution`. All four failed without the fixes.

**Cost.** On a service with a queue, an expired request with a key is `RetryExpired` instead of `Expired`. Its client retries with the same key in both
cases. An update of a device that version 4 has queued has no expiry, and starts unchecked.
