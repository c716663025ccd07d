# Windows of calls instead of declined calls

## Problem

Version 3 [declined](full-disks.md#declined-calls) a call for which its destination had no space, and kept it in its source. Such a call
counted as queued, and was still in transit. So a deletion had to reach it through every move of its caller and callee, with three protocols and
ten kinds of messages. Four of the five `erasure` bugs needed a declined call, and one was a regression by an earlier fix.

| Option | Verdict |
|---|---|
| Number the incarnations of a name | By reasoning: a partitioned source has the same log whether it accepted a call before a deletion or after the next creation |
| Keep the deferral, and block a name until every source has confirmed its deletion | The fallback. It keeps all of that code, and a stopped group blocks the creation |
| **Reserve the space before the source accepts the call** | Chosen. Both tests of `full_disks::random` passed in the first run, with their seeds and bounds unchanged |

**Invariant:** an accepted call has reserved disk space in its destination. `call_windows.rs` and `moving/settlement.rs` have the rules.

## Rules that were refuted

| First rule | Refutation | Correction |
|---|---|---|
| Each destination grants each source a window | By arithmetic: 500 groups would start with 250,000 messages, and the first calls would wait for them | A window starts as the full one of the credits. Only disks below 16 GiB send grants |
| The required space includes all windows | By arithmetic: it is also the claim on a shared file system, so 420 idle replicas would claim over 500 GiB | A small state still needs at most five times its size, which leaves room for the windows |
| The window is 1/16 of the capacity | By reasoning: on a shared file system each window changes the capacity of the others, so grants could oscillate | It shrinks with a margin of 1/8, and grows only if it can double |
| A smaller grant frees space only after its confirmation | By reasoning: a group that is down at the first report would reserve 320 MiB of a disk of 512 MiB | The reservation is at most a quarter of the capacity, and its unconfirmed part stops only growth. Calls beyond the disks wait in their stream |
| Every source confirms | By reading: an added group that never starts would keep its full window, and fail each move to small disks | It inducts the grant before it can get a service, so it needs no confirmation |
| The confirmation also awaits the responses to the excess | `queued_calls_count_in_the_offer_and_survive_disks_that_fill_after_it`: a move waited for a paused service | The confirmation follows the excess in the stream, which is then in the files. Reporting the excess instead counted it twice, and failed a move of 5 MB to empty disks of 32 MiB |
| 1.25 windows and one maximal call | By arithmetic: on disks of 512 MiB, six paused services with calls of 1 MiB would stop all calls from their source | Small calls to services without open calls may use what is left, which includes a further 64 KiB |
| A call charges every stream that carries it | By reasoning: the queue of a moved room with 59 sources would exhaust the window of its previous host | Only its first stream. The move reserves the forwarded calls |
| The open calls of a moved caller also count in its new group, as before | Seeds 32 and 47 of `calls_that_wait_for_random_pauses_delay_no_other_call`: 8 MB of local calls exhausted a window of 448 KiB that had never carried them | There, only their number counts |
| A move reserves all grants of its source | By arithmetic: 1 GiB never fits a disk of 512 MiB, and 60 sources of a new group would need 77 GB | The source first lowers its grants to those of the destination. Sources beyond a quarter of the capacity take turns |
| A move is settled once the new host has answered a fence from every group | By reading: the held calls are released only after that answer, and a group with an older route sends no fence | The host asks each group, which refreshes its routes and confirms behind its released calls |
| Commands get `Conflict` during an arrival | By reading: a move finished one block before its arrival, so a following command could fail | The move finishes after the arrival |

The garbage of consumed calls was expected to be the main risk, and refuted nothing. Inducted calls add to the existing write debt; without that, the two
tests of disks that have shrunk fail.

Of the further seeds 20 to 67 of `calls_that_wait_for_random_pauses_delay_no_other_call`, 31 and 63 exceed its 200 blocks for a probe within one group. They do so also
without that addition. Each probe waits for the [debt](full-disks.md#writes-that-are-never-refused) of a block whose tasks wrote 4.4 or 8.6 MB to disks of 32 MiB.

## Costs

- Disks of 512 MiB give each of four sources about 7 MiB instead of 256 MiB, and reserve about 30 MiB. Disks from 16 GiB on reserve 1 to 1.3 GiB, and refuse no call earlier.
- A name cannot move twice during the outage of any group.
- While the previous host is down during an arrival, a service cannot be deleted or upgraded, and `queued_call_count` lacks the calls in transit.

## Limits of earlier fixes

| Entry | State |
|---|---|
| flow-1, transit-3 | Gone with the deferral, and with the handoffs of version 2 |
| space-1 | Stays. Calls within a group have no grant. Those that then lack space fail with `StorageFull`, so nothing is lost silently |
| tools-1, transit-1 | Stay. Each needs the rollback of a whole group, which breaks assumption A1 |

## Model review

A second model read the rules and the code, and reproduced four bugs. None lost, repeated or reordered a call.

| Bug | Corrected rule | Test |
|---|---|---|
| The handoff ended the reservation of the queue that follows it, and local calls have no grant. Growth took the space of 12 MB of them, which stopped the stream | The batch keeps what has yet to arrive | `local_calls_that_follow_a_handoff_keep_their_space_until_they_have_arrived` |
| The last call to one paused service exceeded a lowered window, so a neighbour got 1 of 100 small calls | For calls that fit entirely, the largest open call counts as at most a quarter of the window | `large_call_to_a_paused_service_leaves_its_neighbours_a_share_of_the_window` |
| After a smaller grant, the queue of one paused service refused every call from its source. Seed 72 of the random pauses found it | That excess is in the files, so it counts as half of the window, and the destination reserves the rest again | `queue_of_a_paused_service_does_not_exhaust_a_window_that_has_shrunk_since` |
| A deployment that met an arrival failed with `Conflict`, twice in 1,871 moves | It is withdrawn with `Unknown(ServiceMoving)`, and the client sends it again. Waiting in the queue would delay all other requests of the service | `command_that_an_arrival_has_withdrawn_runs_when_it_is_sent_again` |

Three guesses were wrong: a repair repeats the report of an arrival, it frees the window of a moved caller, and a forced deletion leaves no harmful deadline entry.

| Run, on an overloaded host | Result |
|---|---|
| Eight histories on real processes, 30 minutes in total, of which 9 with all corrections: 262 faults and 4,986 moves, with pauses, deletions, growth, rebalancing and restores, on disks of 512 MiB and 3 GiB | No violation, and nothing unanswered |
| `beryl_peak` and `viral_room` before the corrections, alternating three times with version 3: 3 groups at the full rate, and 20 groups at 0.2 and 0.5 of it | No refusal in 24 runs |
| The same with 20 groups on 10 GiB in total, at 0.2 and 1, before the third correction | No `NoCredit`. The first runs refused 151 and 1,199 requests as unavailable, and those of version 3 refused 0 and 3,751 |
| 20 idle groups on one file system, after two moves | 3 blocks per group in 30 s, as in version 3 |
| Seeds 20 to 139 of the random pauses | A probe exceeds 200 blocks in 31, 44, 63 and 108. In version 3 it does in 63, 86 and 124, and seed 113 exceeds the size of the files |

The probes of 31, 44 and 63 end after 227 to 287 blocks, of which over 90% repay a write debt. [That is fixed](bugs/write-debt-stops-all-tasks.md).

| Replaced test | Verdict |
|---|---|
| At least 36 instead of 40 calls to a stopped group | Needless, because 50 are accepted. It is 40 again |
| Over 36 instead of 70 values beside held calls | Too loose: 53 fit, and 85 did. It requires the same share, over 44, and over 70 after the settlement |
| The backlog test fills the disks through the callee | Justified: with the smaller arguments and the earlier filler, version 3 also fails, with 27 calls against 24 |
| At most 6 queued calls during a move | Too loose. It requires 6 except during the arrival |
| 2 instead of 50 calls before a fence; no test of a stopped group or of a repair with a full window | Each has a new test |
| The other smaller arguments, and the cases of the simulator | As strict, for the calls that a window accepts |

Two costs remain. A move to smaller disks fails while a stopped third group has a window that they cannot reserve, which version 3 allowed.
By reading, a credit from `wait_for_credit` moved with its caller without a check of the new window; [that is fixed](bugs/census-4-moved-credit-exceeds-window.md).
