# Review of streams, execution, the client and stored values

Model-reviewed: a model that did not write this code read `ssc-messaging`, `ssc-execution`, the verification and retries of
`ssc-client`, the SDK's storage and Beryl's transfer against the promises.

It found no call that runs twice or out of order, no rejection after execution, no wrong "not executed", no accepted
forgery, no leaked credit, no header that depends on a cache, and no lost money in Beryl.

## Fixed

| Severity | Finding | Fix | Test |
|---|---|---|---|
| High | One faulty server could stall a stream for ever, if the destination is the smaller group. A takeover cleared the announcements of all links, so a server that announced again at once always had the earliest deadline. The test delivered nothing in 10 s. | Announcements stay, and are tried oldest first for 200 ms each | `Fault::Announcing` in `faulty_replicas_on_both_sides_stall_an_idle_stream_for_less_than_2_s` |
| High | Older code that rewrote a map with struct keys copied each key with unknown fields back as if it were a field. The old value then replaced the new one, without an error. | Keys are paired by content | `unknown_fields_of_a_map_key_are_kept` |
| High | Continuations, slots and untaken responses counted against no limit. Beside unbounded state, 2,048 due timers could load 2,048 invocations of 16,384 slots, about 2 GB, in one block, and again after each restart. | `max_suspended_bytes` | `suspended_invocations_and_their_untaken_results_are_bounded_per_service` |
| Medium | An ended invocation kept up to 16,383 released slots for one open call. | The record is compacted when three quarters are released | `ended_invocation_keeps_no_slots_for_answered_calls` |
| Medium | A wait for credit for 0 bytes admitted a call of 1 MiB, which bypassed the byte windows. | A reservation covers only its bytes | `reservation_does_not_admit_a_larger_call` |
| Medium | A faulty puller that delivered 64 KiB per 440 ms was never replaced. The test delivered 1.3 of 8 MB in 2 s. | It must deliver a window, unless the group is overloaded | `puller_that_throttles_a_backlog_is_replaced` |
| Medium | Unknown fields were attached to the wrong element of a set, and were dropped if the set collapsed two elements. | Elements are paired by the fields that both versions know; an ambiguous write fails | `unknown_fields_stay_with_their_element_of_a_set` |
| Medium | Each local response could examine 8,192 waiters without fuel. | 40 fuel per waiter | `examining_waiters_costs_fuel` |
| Low | An unverified slice discarded an overdue announcement, so a forgery cost another probe interval. | An announcement stays until it is certified | None of its own |
| Low | The merge of unknown fields was quadratic. | Sorted indices | `large_collections_merge_in_less_than_quadratic_time` |
| Low | A guest stack overflow was an out-of-bounds access. | `LimitExceeded` if the stack pointer is negative | `recurse_forever` in the tests of execution |

## Options

- **The limit on suspended invocations.** Counting them against the storage quota would bound the state but not the memory of
  a block, and would rewrite the service record at each await. The separate limit is rebuilt from the invocations like the
  credits, and costs no write. A response is never refused, so it can exceed the limit; it then blocks new suspensions.
- **The throttling puller.** Raising the threshold alone delivered 2.9 of 8 MB in 2 s, because the successor yielded to the
  next batch of the puller that it had displaced. Never yielding to that puller would double the slices for 10 s after each
  change of leader, so the successor stays only while it has a backlog.
- **Module size.** Pairing by content added 17 KB to each module with `sort_unstable`, and 11.5 KB with a heap sort.

## Not fixed

- Modules are never deleted. Only namespace owners upload them, and they count against `group_storage_bytes`.
- A faulty puller can still hold a backlog at about 2 MB/s. A backup sees neither the backlog's size in bytes nor whether blocks
  have room, so it cannot tell that from an honest drain.
- The timers of a deleted service occupy storage until they are due.
- A signed query that is answered as overloaded leaves no record, so a replica that saw it can have it answered once later.
- If payments fails after it has committed and the recipient's profile does not exist, Beryl's transfer stays unsettled until
  that profile is deployed. The money is accounted for.
