# waits-5, pressure-8: each await counts the open external calls of its invocation again

**Found by** two model testers, on real processes of version 4.

**Symptom.** On full disks, or with many large open calls, a started invocation fails with `StorageFull` at an await that stores nothing.

**Cause.** The disk demand of a suspension was its whole size against `max_suspended_bytes`. That includes each open request, which its first transaction has stored in a blob.

**Fix.** The demand omits the requests that earlier transactions have stored, as it does the untaken outcomes.

**Test.** `await_does_not_count_a_stored_request_again` fails "with 401586 more bytes" without it.

**Cost.** One more pass over the slots per suspension.
