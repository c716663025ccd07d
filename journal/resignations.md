# The cost of a resignation

## Problem

Without any fault, a leader of the fleet resigns every 30 to 40 s, mostly for [steal time](steal-time.md). Its 59 pairs of streams then moved to the followers, and 0.5 s later to the next leader.
Each new carrier first connected to the server of its rank, which redirected it. The guess was that this makes much of the p99.

## Measurement

`measure_resignations` in the simulator's `failover.rs` lets 10 of 60 leaders resign at once, which is five times the fleet's number per second. A handshake is assumed to cost 1 ms on each side.
Cells are the p50 / p99 / maximum in ms of updates that wait for five blocks, from one seed.

| Updates that start at | 0 to 0.5 s | 0.5 to 1 s | From 1.5 s on | Handshakes per resignation |
|---|---|---|---|---|
| Before | 174 / 229 / 266 | 173 / 237 / 266 | 168 / 201 / 213 | 108 |
| After | 170 / 216 / 228 | 171 / 216 / 231 | 167 / 201 / 221 | 53 |

A pair of two resigning groups counts once. **The guess was wrong:** a resignation cost the slowest update about 50 ms, and now costs it about 10. On the fleet, the p99 is about 110 ms above the median, and comes from groups whose quorum has a slow host.

## Changes

- A leader that resigns keeps its streams until its successor takes them, for at most 3 s, and only while it is not on standby. So they move once.
- The previous carrier redirects its subscriber to the new leader. That one waits up to 200 ms for the subscription and pulls from its sender, instead of asking the server of its rank. So a move takes one handshake.
  A faulty member of the other group can thus become the first server of a new leader. That stalls the stream once, like any faulty server.

The two were measured only together. No message changes.

## Rejected

Each policy was replayed on 233 s of recorded steal times of 105 hosts. Four groups share seven hosts, so their leaders gather on the best one.

| Margin in points | Order of leaders | A group hands over every | The leader's steal time | Leaders on a leader's host |
|---|---|---|---|---|
| **4** | **The same in all groups** | 48 s | 3.0% | 3.2 |
| 8 | The same | 62 s | 3.8% | 3.0 |
| 4 | A stride per group | 50 s | 2.9% | 2.8 |
| 8 | A stride per group | 73 s | 3.6% | 2.5 |

Rarer resignations save little now, and a stride hardly separates the leaders. Four leaders on one host waited for a core 0.75 times as long as they ran, and a single one 0.47 times. But below 4% steal time, both had the same cycle.
