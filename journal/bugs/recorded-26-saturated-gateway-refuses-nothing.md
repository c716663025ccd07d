# recorded-26: A saturated gateway gives new clients timeouts, not refusals

**Found by** a model that read [the decision](../client-overload.md#the-gateway) to let the excess wait in the kernel.

**Symptom.** At twice its capacity, a gateway answered half of the requests and refused none. The others timed out.

**Cause.** It accepts one connection per pass through its queued work, and nothing bounded the wait of the others.

**Fix.** Once the backlog of the listener has not been empty for 1 s, every connection in it gets a fixed 503 and is closed, without a task or the HTTP library.
A TLS client is only closed, because a handshake costs more than a request.

| Option | Assessment |
|---|---|
| A 503 for each excess request | Rejected earlier: at a third of the cost of a request, it halves the goodput at twice the capacity |
| Stop listening, so that the kernel refuses | Nearly free, but a listener that was bound to port 0 loses its port. Not built |
| The age of each connection from `TCP_INFO` | It is read only after a turn, which is what does not come. Not built |
| Empty the backlog once per second | Chosen. The size of the backlog bounds its cost |

**Tests.** `saturated_gateway_answers_or_refuses_a_new_client` was the expected failure. `connection_is_refused_only_after_the_backlog_has_lasted` checks the response.

**Cost.** `listeners overload 16000 32000 64000 --duration-s 6 --gateway-cores 0`, three alternating runs on a quiet machine, per second:

| Offered | Answered before | Answered after | Refused after (none before) |
|---|---|---|---|
| 16,000 | 7,367; 6,907; 9,454 | 7,271; 6,854; 6,255 | 3,465; 3,288; 3,153 |
| 32,000 | 6,678; 7,080; 9,636 | 7,096; 7,801; 6,243 | 2,797; 2,901; 2,785 |
| 64,000 | 8,642; 3,967; 7,212 | 4,616; 6,948; 3,693 | 1,882; 2,209; 1,440 |

The medians are 7% lower, equal, and 36% lower. At 64,000 the generator itself fell behind in most runs of both versions.

**Limit.** At most 4,096 connections are refused per second. The kernel drops the handshakes beyond those, and their clients time out.
