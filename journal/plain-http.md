# Plain HTTP for services

## Problem

A webhook got status 400, and an image of 5 MB downloaded as 20 MB of JSON. The target for a small GET was 80% of the rate of
`/v1/query`. Both routes cost one read, one write and one certified query, so the roofline is about the same rate.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How an anonymous update travels | An unsigned `Action::Update` of the reserved method `__http_update`. Records, queues, moves, upgrades, backups and the hook apply unchanged | A key per gateway: a service would see a `User`, and nothing could tell such updates from signed ones. A new action: every match on updates would need an arm |
| Quota | A token bucket per service, stored as one timestamp that expires | A share of the retained outcomes: one burst would lock a webhook out for 10 minutes |
| A service without the method | The ordinary recorded rejection, charged to its bucket. Missing names share one bucket | A check of the exports at admission: it loads modules outside any budget, and a rejection without a record proves nothing |
| Bodies above 1 MiB | The request names a byte range, and the reply has exactly that range, the total size and an `ETag` | A continuation token: no `Range`. Chunks of any size: a service could turn one GET into a query per byte |
| Who evaluates conditions | The gateway, for every body. A revalidation asks for zero bytes first | Each service |
| Origins | One DNS label per service, and a sandboxed path for deployments without a domain | A label per segment: no wildcard certificate covers it, and `a/b/c` could set the cookies of `a/b` |
| Response headers | A list of allowed ones, and 502 for others | A list of forbidden ones, which `Clear-Site-Data`, `Alt-Svc` and each future header would pass |

Keys cost nothing, so the quota does not stop an attacker who signs. It keeps crawlers, forms of other sites and retrying senders from
displacing signed requests.

## Wrong guesses

- Anonymous updates first got half of `max_queued_request_bytes` for the whole group. One backlogged service may hold exactly that half, so
  it would have refused every webhook of its group. The share is now relative to the unused part.
- The further chunks of a response first ignored the client's rate limit, so one request could cause queries at any rate.
- The parameter of the method was first exported under its own name, so renaming it changed the interface.

## Concurrent downloads

The first version passed all tests with one download at a time, and failed with 16. A block holds 5 MiB of replies, which is ten chunks, and a
gateway gives up at once when a group is overloaded. Now the first query asks for 64 KiB, and the further ones take turns, six at a time per group, and are
repeated until the gateway's timeout. The three changes were measured only together, once each, with bodies of 5 MB.

| Downloads at once | Before: complete, cut off, status 503 | After | Longest, after |
|---|---|---|---|
| 16 | 5, 6, 5 | 16, 0, 0 | 0.6 s |
| 128 | 5, 28, 95 | 121, 0, 7 | 6.3 s |

More than 80 large responses that start in one block still got 503, before any byte, until [recorded-31](bugs/recorded-31-first-chunks-exceed-a-block.md). During the 128 downloads, the median of another
service's GET rose from 11 to 27 ms, and none failed.

## Measurements

One group of 4 and a gateway with one worker thread, built with `--profile quick`, on a shared AMD EPYC host of 32 cores at a load average
of 58. `examples/request_rate.rs` of `ssc-gateway` keeps 512 connections busy for 4 s and checks each response. The routes alternate, and read the same
`Cell` of `examples/http-service`. Requests have only a `Host` header; a browser's further headers were not measured.

| Route | Requests/s, in five rounds | Gateway CPU per request, µs |
|---|---|---|
| `/v1/query/dev/web/get_count` | 11,540; 10,606; 10,165; 9,737; 10,525 | 73, 65, 75, 74, 65 |
| `/v1/http/dev:web/count` | 14,667; 13,015; 12,646; 12,511; 12,353 | 45, 41, 49, 44, 43 |
| The same with a new query string each time, which no cache answers | 11,195; 17,619; 11,768; 11,924; 11,368 | 52, 43, 46, 48, 45 |

An earlier series without the third route had ratios of 0.94, 1.04, 1.42, 1.35 and 1.17. The GET is probably cheaper because it encodes no proof and
passes fewer layers. A body of 5 MB took 120 to 214 ms in six downloads, before the change above, and 192 ms in one after it. Its chunks are queried one after another, so a download gets 512 KiB per
query latency. Querying ahead would raise that, and was not built.
