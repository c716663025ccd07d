# A gateway that clients need not trust

**Problem.** Browsers cannot open the replicas' raw-key TLS connections, so something must translate HTTP. If it signed
for users or vouched for replies, it would be one machine that can steal every balance.

| Question | Options | Choice |
|---|---|---|
| What a browser sends | JSON that the gateway converts; the wire `Request` | The wire `Request`. The signature covers CBOR bytes, so a signer needs them anyway. JSON remains for public queries |
| Which proof it gets | The replica's message as it is; a proof per reply | One per reply. A replica proves all replies of a connection together, and verifying that needs the IDs, nonces and outcomes of the gateway's other users. `split_proof` derives each path in one pass over the message |
| What a 400 means to the client | Not executed; unknown | Unknown. A faulty gateway can relay a payment and then claim that it was invalid, so that the user signs a second one |
| Rate counters | A map by address; a fixed table | A table with a secret hash key. Its memory does not depend on the number of addresses |
| Types for bindings | A schema trait on every parameter; an attribute per type | The attribute. A trait would break every service with a foreign type in a signature. The linker concatenates the sections of all crates, which was checked with `beryl-common` under the examples' LTO profile |

None of these choices was made by measurement.

**Timing.** `clients/typescript/test/measure.ts` found two gaps, both in hexadecimal conversions. The runs are single,
on a loaded host, and the second also has a new pacer, which moved the unaffected rows by up to a third.

| Case | Before | After | Change |
|---|---|---|---|
| Encoding 100,000 integers in TypeScript | 172 ms | 4.2 ms | One growing buffer; each integer had become a hexadecimal string and an array |
| Decoding them | 113 ms | 16 ms | Arithmetic instead of parsing a string |
| Echo of a map of 5,000 entries | 24 ms | 10 ms | Both |
| JSON echo of 1 MB | 77 ms | 44 ms | `const-hex`. The response still holds the value three times: as the reply, in the request and in the proof |

## Fairness among users

128 unfinished uploads of one address took the whole budget for bodies. A fixed limit per address would only raise the number
of addresses that this takes. An address may instead hold a quarter of what is unused, so large uploads are refused first,
and small requests still fit after 100 addresses have filled their shares.

Replicas saw all users of a gateway as one flow. Shedding in the gateway would need the capacity of each replica, which
changes. The top byte of a request's tag now names a flow, which costs direct clients nothing.
