# Tail calls

A transfer of Beryl waited for five blocks: A (debit), B (payments), C (credit), B again and A again. The second block of B only
passes the result on. Without it, the latency is at best 0.8 of that.

## Design

B ends with a prefix of its reply and a call, and its group appends C's outcome. The response still returns through B's group,
and only it releases credits. A notice from B's group and a copy from C's give A the same reply one block earlier.

Only the chosen options were built. The others were rejected by reasoning.

| Choice | Rejected option | Reason |
|---|---|---|
| The reply is ordinary CBOR, `(V, Result<T, CallError>)` | A new kind of outcome | Clients, request records and idempotency keys need no change |
| A tail call is a suspension with a marker slot | Its own record | Listing, aborts, deletion, exports and moves apply as they are |
| A stores whichever part arrives first | Dropping a copy that precedes its notice | The two streams have no order, even within a block |
| C stores up to 4,096 targets beyond their block | A target in the stored call; no storage | The first changes a stored layout. The second loses the gain for a callee that awaits or has a backlog |
| Each part has at most 1 KiB, and uses only spare space | Reserving space in the call windows | A dropped part costs only one block |
| Upgrades do not wait for a tail call | A drain | No code of the old module runs |
| In a timer or one-way call, it is a dropped call | A suspension | C's error would be nested in a discarded reply, and never reported |
| Beryl keeps an awaiting method | A second module, or a stored flag | Both paths can share one run, and a flag costs a read per transfer |

No service decodes C's reply before A does, so a wrong type would hide B's value. `TailCall` decodes it as `InvalidReply` instead.

## Measurement

`beryl_peak.toml` with `transfer` split into two classes of equal weight, one with `tail_call = false`, so both meet the same noise.
The options were `--groups 10 --replicas 4 --rate-scale 0.7 --duration-scale 0.3`, on a shared machine of 32 cores with a load
average of 21 to 31. Each class has about 1,250 operations per run. Latencies are p50 / p99 in ms.

| Run | Tail call | Await |
|---|---|---|
| 1 | 137.9 / 323.1 | 175.2 / 378.4 |
| 2 | 86.7 / 281.3 | 110.3 / 345.1 |
| 3 | 58.9 / 201.9 | 73.9 / 224.9 |

The CPU time was not measured. A transfer saves a continuation and a guest resumption in B. It adds two stream items and up to
two writes in A. A chain of tail calls saves only one block, because a target is not passed on.

## Second review

A model that had not written the code read the shortcut for losses and wrong answers, and found none. It followed a part through moves of each of the three services,
repairs, dropped handles, and a response that arrives after the joined reply. These planted faults show that the checks cover it:

| Fault | Caught by |
|---|---|
| `tail-call-digest-without-block`, `tail-call-join-without-digest` | `copy_for_a_lost_call_does_not_answer_the_call_that_reuses_its_numbers` |
| `tail-call-part-from-any-group` | `parts_count_only_from_the_groups_of_the_forwarder_and_the_callee` |
| `tail-call-copy-with-other-result` | The simulator, at seed 1 |

The simulator's comparison of replies had become weaker with tail calls: it accepted trailing bytes, and in the copy of a service the results of any tail call. It now
requires the exact length and the chain of the invocation.
