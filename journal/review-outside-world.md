# Review of signals, external calls, HTTP, draws, timers, scans and erasure

A model that had written none of these features listed their promises, checked them on real processes and in the simulator, and read the code.

## The check on real processes

```sh
cargo test -p ssc-cli --test end_to_end outside_world -- --nocapture
```

It takes about two minutes after the build. [The service](../examples/shop-service/src/lib.rs) charges a mock provider for each order, waits for its signed
webhook and draws a coupon. It also serves an image of 1.2 MB, replaces 3,000 rows and runs a timer. 29 clients and the provider record what they see through two groups, two
gateways and two workers. The provider answers with 307, 409, 429, 503 or too late, and signs a tenth of its webhooks wrongly.

The leader is killed, paused, cut off from all, cut off from its peers, and wiped, each time with the kill of a gateway and a worker. A gateway and a worker are paused
beyond a lease, and four replicas are killed and cut off at once. Then come an upgrade of the service, a move, a backup, a resize to 7, all faults again, a move, an upgrade of the
cluster and a third move. The record is checked against the scanned service after a scrub, against its import under another name, and against a cluster restored from the backup.

| Feature | Promise | Names in the checker |
|---|---|---|
| External calls | A call gets one result, which the server has given, and no retried status | `one result`, `genuine response` |
| | All its attempts have one key, which no other call has, also after a restore | `one key` |
| | The server sees no uncommitted, refused or rejected call | `committed before sent`, `rejected is unsent` |
| | A request stays below the URL, has the secret, and follows no redirect | `below the URL` |
| Signals | Each is pending or was taken once, and one before the timeout ends the wait | `taken once`, `signal wakes` |
| HTTP updates | A request runs at most once, and has run if it is acknowledged | `at most once`, `durable webhook` |
| `verify_signature` | Exactly the valid signatures pass | `verified signature` |
| HTTP queries | A GET is fresh, and obeys `Range` and `If-None-Match` | `fresh GET`, `conditions` |
| | All bytes belong to one `ETag`, or the body ends in an error | `one ETag`, `whole body or error` |
| Draws | A draw has one value, no two are equal, and no bit is skewed | `one value`, `distinct draws`, `uniform bits` |
| Timers | No failure ends a timer, its runs never overlap, and an outage causes one run | `no failure ends it`, `no overlap`, `one run per occurrence` |
| Erasure | No read or subscription returns a removed row, log entry or event | `no erased row`, `truncated log`, `purged events` |
| | After a scrub, no file of a replica has one | `scrubbed files` |
| Scan, extract | A scan has exactly the live rows, and an extracted service all that was acknowledged before its backup | `exact scan`; an assertion of the test |

Each run then changes its own record in one way for each of these 26 names, and the checker must report that name. Five faults were also planted in the product, one run each. The check reported
`chunk-of-another-etag`, `leased-call-rejected`, `overwritten-signal`, `external-key-changes-in-move` and `scrub-without-full-merge` as `one ETag`, `rejected is unsent`, `taken once`, `one key` and `scrubbed files`.

The first complete run passed in 111 s, on a shared machine at a load average of 87. It had 2,062 orders with 2,437 attempts, of which 217 orders were not sent and 227 ended unknown. Of 2,271 webhooks, 39 ran although
their sender got no response. 51 of 400 downloads ended in an error, and the restored cluster finished 23 open orders. Four further runs, the last after all fixes below, passed in 96 to 123 s.

It cannot show that a draw is unpredictable; the simulator checks when shares leave. Gateways and workers are paused, but not cut off by a network filter. No fault happens during the
scrub, the export or the restore.

## The simulator

It lacked recurring timers, range removals, purges and `verify_signature`. The guest now has them, with Ed25519 as its only algorithm. The first version wrote up to 4,096 rows in any seed, and
failed two fixed seeds for liveness: with modelled slow reads, that costs a service more blocks than the timeout has. Such seeds now leave the rows out.

Five faults were planted in the product, and seeds 0 to 4 caught them: `failure-ends-timer`, `overlapping-timer-runs`, `write-revives-dead-rows`, `incomplete-purge` and the earlier `anonymous-update-repeated`.

## Can an HTTP request run twice?

The Byzantine members had been changed to spare each batch with an anonymous update, because the checker counted an altered copy as a second run.

| Way | Result |
|---|---|
| The gateway sends its request again, or a replica orders it again | One run. The ID hashes the cluster, the group, the nonce, the expiry and the call, and has a record like that of a signed request |
| The gateway builds another request | It does so only after a certified `Moved` or `Expired`, which proves that the first never runs |
| A faulty member changes the nonce, the expiry or the group | A second run. It is a new request, which anybody who knows its content can send |

So a faulty member has one advantage over an outsider: it reads the request, with its bearer tokens and signatures. It reads the state of the service too. A key per gateway would not help, because
anybody may run a gateway. Deduplication by content would merge two equal requests of an honest sender, and one added header evades it. Only the service knows what a signature covers.

The product was therefore right, and the test was too weak. The members now alter those batches again. That alone produced no second run in 144 seeds, so five kinds of them also append valid copies with another nonce. The guest verifies a signature, deduplicates like a webhook handler, and journals
each repeated run. The checker allows one run for the client's request unless that expired or was rejected, and one for each distinct forgery that a member has sent. A second model read this rule.
With only Byzantine members that copy, and every unkeyed update anonymous, 200 seeds had 311 repeated runs and no violation.

## Findings

| Finding | Result |
|---|---|
| [A scrub succeeded while a move held deleted rows](bugs/scrub-during-move.md) | Fixed |
| [An early run shifted an interval timer for good](bugs/interval-timer-drift.md) | Fixed |
| Status 504 told the sender of an HTTP update to send it again, which is safe only for a signed request | Fixed |
| Of several `Host` headers the first chose the origin, although a proxy may take another | Status 400 |
| The worker silently dropped line breaks from a query | `Rejected` |
| The worker and the gateway had no metrics | `--metrics-port` |

About 140 further inputs, tried once against a local cluster and a local server, found nothing else: ranges, conditions, statuses, response headers, hosts and body sizes at the gateway; paths, a
redirect, an unlisted service, and truncated, endless and malformed responses at the worker; 27 cron expressions. A timer continued after an abort, also in a new group. With a retention of 1 s, a scrub removed
the body and the headers of an HTTP update, the request and the response of an external call, and the name of a signal. No file ever had the worker's secret.

## The argument for the coin

The reviewer found no error in [the argument](randomness.md#using-one-key-twice), and the code matches it: the challenge covers the ID, both points and both commitments, the inputs of the nonce determine it, and the
cofactor is cleared before any use. Uniqueness needs only the soundness of those proofs. Unpredictability rests on step 3, which is an argument in an idealized group and no reduction, so it remains model-reviewed only.

One rule for services was missing. A faulty leader sees the value first and orders updates before the resumption, so a write after the await that can meet a full quota lets it discard the result.
