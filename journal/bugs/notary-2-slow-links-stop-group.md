# notary-2: on slow links, a few large updates stop their group

**Status.** Fixed by [paced batches](../paced-batches.md), unless the uploads of clients fill the link to a member.

**Found by** a model, as a tester, with four members that each send 5 Mbit/s.

**Symptom.** Three `ssc call` commands of 1 MB each exited with 6. No small update was answered for 48 s to over 90 s, and the links carried 134 to 192 MB
instead of 9 MB.

**Cause.** Offers and fetches repeat by a timer, and each was served with a full copy of a batch that was still in flight, ahead of the votes. After
1.8 s without a certificate, the origin also declined its client, whose retry made another member broadcast the request again.

**Fix.** A `Ping` follows each batch of 32 KiB or more, and the batch is not sent on that connection again before the `Pong`. During a stall with a connected
quorum, a replica keeps the waiters of requests above 128 KiB, and computes their replies.

**Attempts.** With the first change alone, outages lasted 31 and 42 s. Selecting the kept waiters by the own batches in the pool gave 8 to 33 s: a batch leaves the pool
at its commit, so its waiter was declined just before its reply.

**Test.** `a_batch_is_sent_again_only_after_its_delivery_or_a_new_connection`, `a_large_request_outlasts_a_stall_while_a_quorum_is_connected` and
`large_requests_on_slow_links_get_their_replies`. In six runs of the original case all large updates succeeded. The longest outage was 6 to 9 s in five, and
21 s in one; the links carried 14 to 41 MB.

**Second fix.** Votes still waited behind a batch, and a member fetched a batch that was in flight from its origin. Large requests now travel in acknowledged parts;
`large_requests_on_slow_links_are_sent_once_and_neither_change_a_view_nor_hold_up_small_ones` replaces the last test above.

**Cost.** Two small messages per large batch and peer. If more than f members are paused or cut off, an admitted request above 128 KiB is declined when
the connections close after 5 s, instead of after 1.8 s. If they stay open, it waits for 30 s. No format changes.
