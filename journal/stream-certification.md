# Stream certification

## Problem

At 60 groups and peak load a slice holds one or two messages, so its fixed bytes and its packets cost more than its
content. After an outage the same stream has a backlog of megabytes that must be verifiable in pieces. The targets were
300 fixed bytes, 1 µs per message at each end, and no stall above 2 s with f faulty replicas on each side.

## Accumulator

| Option | Outcome |
|---|---|
| Hash chain | Not built: a prefix needs the hashes of all later messages |
| Mountain range, proof of both sides in each slice | Not built: 32 bytes more per set bit of the index, about 320 after a million messages |
| Mountain range, frontier in the receiver's state | **Chosen.** A slice that reaches the head has no range proof |

A range proof needs inner nodes over the backlog. Recomputing them is linear in the backlog for every slice, so each
state entry also stores the right children that its messages complete: 32 bytes per message, and a logarithmic number of
reads per proof.

Measured with `measure_streams` (all rows are in `crates/ssc-messaging/src/streams.md`): 0.4 µs per message at each end, plus 1.9 µs per
slice. With two messages per slice that is 1.3 µs, so the 1 µs target is met only from four messages per slice on.

## Fixed bytes: the target is missed at 60 groups

Measured: 242 bytes at 4 groups, 273 at 6, 366 at 60 and 431 at 142. The proof of the head is 192 of the 366. Rejected
on paper:

- **No group key in the slice** saves 32 bytes, but the validity of a batch would then depend on the registry version.
- **No accumulator in the slice** saves 32 bytes, but the signature could then be verified only in execution, unbatched.
- **A tree of the changed heads only** saves 160 bytes when one stream changes, and nothing at peak, where most do.
- **Truncated hashes** lower collision resistance, and callers choose message contents.

## Finding silent faults

The first message on an idle stream is the hard case: if the assigned puller drops it, no other member of the
destination knows that it exists.

| Option | Cost in the steady state |
|---|---|
| Every member subscribes | 7 times the packets |
| Standby links that stay connected and receive heads | 5 connections per pair, with keep-alives and a packet per head |
| The source probes standby links when an acknowledgement is overdue | **Chosen.** None |

A probe carries a certified head. With an unsigned hint, a faulty server could attract the puller at will and then
withhold. Probes carry no messages, because overload also makes acknowledgements late, and five copies of each slice
would deepen it.

Delivery time of one message on an idle stream, in the simulated time of `tests/streams/exchange.rs` (10 ms per hop,
30 ms per commit, 50 ms when healthy), with f faulty replicas per side placed on the links of lowest rank:

| Fault | 4 and 4 | 7 and 7 | 13 and 13 |
|---|---|---|---|
| All killed at the same time | 320 ms | 570 ms | 1070 ms |
| Silent | 1000 ms | 1080 ms | 1240 ms |
| Forging messages | 1390 ms | 1460 ms | 1600 ms |
| Delaying by 3 s | 1400 ms | 1480 ms | 1640 ms |

The second message is as fast as without faults if the faulty puller is silent. If it keeps batching late or useless
slices, its successor yields to it once, and the second message waits as long as the first.
