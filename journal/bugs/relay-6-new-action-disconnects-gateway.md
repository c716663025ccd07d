# relay-6: A request with an action of version 5 cuts a gateway off from a group of version 4

**Found by** a model, as the tester "relay".

**Symptom.** One such request per second gave 30% of the queries of other users status 503.

**Cause.** A replica closes a connection on a message that it cannot decode, and all users of a gateway share that connection.

**Fix.** The Rust client sends no request that its group cannot decode. It first asks a quorum for its records, because it may have missed the
upgrade, and then returns `Invalid`. `HostedScrub` is the only difference between the requests of both versions. The client also refuses a request
above `MAX_REQUEST_BYTES`, whose frame closed the connection in the same way; a raised `--max-body-bytes` let that through.

**Test.** `request_that_its_group_cannot_decode_is_not_sent`.

**Cost.** A refused request costs a status request at each member.
