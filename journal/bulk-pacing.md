# Uploads, replies and catch-up on slow links

## Problem

[Paced batches](paced-batches.md) keep their own queue short. But uploads of clients, replies, slices and catch-up traffic filled the same links, and the votes waited behind them.
At 5 Mbit/s in both directions, a burst of large updates stopped a group for up to 30 s, and a burst of large replies for 10 s.

## Design

A replica has a budget of bytes per direction. When half of it is spent, it sends a probe to its peers, which passes the same queues. Their answers refill it. It doubles while that
round is short, and halves at a queue of 45 ms. The first 8 KiB of each message are free. Clients and other groups wait for credit out of the inbound budget, if both sides name that in their hellos.
A batch of 128 KiB of slices is [paced](paced-batches.md) like one of large requests.

| Option | Verdict |
|---|---|
| Each client paces itself by its own delay | Not built. It cannot tell the queue of other clients from jitter, and jitter would hold it at its smallest window |
| A small TCP receive window | Not built. The first 64 KiB are advertised before the connection is accepted, and a clamp on the listener fixes the window scale for good |
| Credit between groups too | Built last. A grant can wait behind a message that itself waits for credit, on both sides, so such a message is exempt |
| **The round trip within the group as the only signal** | It is the delay that matters, and no slow or distant client can throttle another one |

## What failed

| Variant | Slowest small update in s: 30 uploads of 100 KB; 12 replies of 900 KB |
|---|---|
| Jitter is the third late round at the smallest budget. The budget quadruples, and grows after two late rounds that TCP has not seen | 3.0, 4.0; 10, 12. Members took each other's queues for jitter, and TCP's smoothed time trails a new queue |
| Jitter is a median of many rounds. The budget doubles, and only with slack or after four such rounds | 2.5; 1.5. But the replies took 21 s instead of 11: clients timed out and fetched 3.6 times the bytes |
| **Also, a client's only attempt at a member does not time out during its transfer** | 2.7; 0.5 |

With 4 calls of 500 KB from a second group, budgets alone left small updates at 25 s, and paced batches of slices at 17 s. The sender does not see the queue before its recipient, so that took credit.

The median first needed consecutive rounds at the smallest budget. Under jitter, lucky rounds kept interrupting them, and 4 MB took 69 round trips in the model of `bulk_budget.rs`.

## Measurements

`experiments/slow-links --both-ways`, on 32 cores with a load average of 60 to 170. The new build had the `dev` profile, and the old one was optimized. Each entry is one burst.

| Burst | Before: slowest small update in s; view changes; failed large ones | After |
|---|---|---|
| 30 updates of 100 KB | 6.7, 15; 3, 3; 19, 24 | 2.7, 1.9, 3.3; 1, 1, 1; 2, 0, 6 |
| 9 updates of 512 KiB | 14, 30; 3, 6; 4, 9 | 1.9, 1.9, 4.5; 0, 1, 4; 3, 3, 6 |
| 12 replies of 900 KB | 9.8; 5; 0 | 0.5, 0.7, 1.3; 0, 1, 0; 0 |
| 4 calls of 500 KB from a second group | 30; 8; 0 | 2.9, 12, 4.1; 1, 2, 0; 0 |
| 40 calls of 50 KB | Not run | 6.2, 8.0; 2, 2; 0 |

No small update failed afterwards. **The target of 1 s is still missed.** The large replies took 10 to 15 s instead of 11. With only the sending side limited, three bursts had no view change and at most 0.94 s, as before.

**Fast links.** Two groups of 4 ran in three alternating pairs, with and without pacing in the same build. In `large_arguments.toml` at 0.4 times its rate, the p50 / p99 of `chat` were 91 / 405, 51 / 176 and 43 / 130 ms
without, and 96 / 367, 46 / 309 and 40 / 123 ms with it. `room_flood.toml` at 26,000 calls/s had no refusal either way. The noise of the machine would hide a small cost, and no run was saturated.

## Cost

- After an idle minute, a message of 1 MB takes six round trips within the group, or three if those exceed 10 ms. Under jitter it takes up to about 30.
- A member whose peers do not answer moves 16 KiB of large messages per second at first, until their connections close after 5 s.
- A faulty member can hold the only request of a client for its lifetime divided by f + 1, by sending a large reply slowly. That was so only for large requests.

## Limits

- Many requests below 8 KiB are not paced. `many_requests_below_the_paced_size_on_slow_links_do_not_hold_up_small_ones` is the expected failure. Their batches are the main path, where
  an acknowledgement per batch and peer would add packets to every block.
- Batches of less than 128 KiB of slices are not paced either, and a slow stream is [taken over](../crates/ssc-messaging/src/streams.md#limits), so the links carry it four to six times.
- Clients and groups of version 4 ignore credit.
- A burst that takes longer than the lifetime of its requests still expires in part, and clients still send copies.
