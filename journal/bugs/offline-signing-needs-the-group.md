# offline-signing: A request that is signed offline fails while the former group of its service is down

**Found by** a model, by reading. It is open: a signer without a connection cannot be served by one request with today's signature.

**Symptom.** After a move from group 0 to group 1, `ssc sign` and `prepare_update` of a new client sign for group 0. While that is down, the gateway answers 503.
With `--group 1` and `?group=1`, the update runs.

**Why no fix is possible.** The signature covers one group, and each group keeps the record of the requests that it has run, also after a move.

1. A move changes neither the cluster file nor the registry. So an offline signer has the same input whichever group hosts the service, and signs for the same group.
2. No other group may run that request. Take two histories: in one, group 0 runs it and then hands the service over; in the other, it never gets it. Group 1 has no record
   of the request in either, so it would run an update twice in the first if it ran it in the second. Only group 0 can tell them apart, and it is down.
3. `submit` and the gateway have no key, so they cannot sign for another group. A new request would have the problem of step 2 too.

A fix needs a signature that covers the service instead of the group, and records of requests that move with it. That changes the identity of each request, the references, and both clients.

**Attempts,** on real processes with two groups:

| Option | Result |
|---|---|
| Send the request to the host | Status 400: the signature is invalid for group 1 |
| Sign a copy for each group | With a move between two deliveries, the update ran twice |
| The same with an idempotency key, which does move | It ran once. That serves a user who knows the candidates, with `--group` and `--idempotency-key`. As a default it needs a file of several requests, a reference for each, and a stored key for every update |
| [`ssc sign` asks for the route](../../experiments/offline-signing/README.md), for at most 3 s | With a connection, it signs for the host in 0.6 to 0.7 s while the former group is down, and the update runs. Without one, each signature takes 3.0 s instead of 10 to 14 ms, and still fails. The manual's `curl` then gets 400 instead of `moved`, because it names no group. Not merged: it slows the case for which the command exists |

A signer with a connection has `ssc call` and `run_update`, and `ssc query --json` prints the group for `--group` also while the former one is down.

**Test.** `prepared_update_of_a_new_client_follows_a_certified_route` is the expected failure.
