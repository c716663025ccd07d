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

None of these choices was made by measurement, and the gateway's throughput has not been measured.
