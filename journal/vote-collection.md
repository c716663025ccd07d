# Vote collection

## Problem

A block takes five message delays: proposal, vote, prepare certificate, share, certificate. On a wide-area network that
is the whole latency. If votes go to all members, each replica forms the prepare certificate itself, one delay earlier.

## What was built

`ConsensusSettings::broadcasts_votes`. Broadcasting the votes is not enough: FROST needs the signer set before anyone
signs, and the leader sent that with the prepare certificate, so shares would have left no earlier. The leader now names
the signers along with its proposal, taking the earliest voters of the parent. They answer once they have locked and
executed the block. The share timeout starts when the leader sees the block prepared. The leader still announces the
prepare certificate, because a faulty voter may omit some followers.

## Measurements

Simulated time, from
`cargo test -p ssc-consensus --test simulation broadcast_votes -- --nocapture`. One-way delays are uniform within a third
of their mean; a log write and an execution take 0.25 to 0.5 ms each; CPU time is zero. Latency is the mean of 50 single
blocks, from the proposal until a majority has committed. Interval is the time per block of a saturated pipeline.

| Replicas | Round trip, ms | Latency, ms: leader | All-to-all | Interval, ms: leader | All-to-all |
|---|---|---|---|---|---|
| 4 | 0.1 | 1.42 | 1.42 | 0.60 | 0.58 |
| 4 | 20 | 52.2 | 40.1 | 22.3 | 21.5 |
| 4 | 80 | 204.8 | 160.3 | 87.1 | 85.6 |
| 7 | 0.1 | 1.49 | 1.44 | 0.61 | 0.62 |
| 7 | 20 | 54.3 | 43.0 | 22.5 | 22.0 |
| 7 | 80 | 215.9 | 169.2 | 89.0 | 87.7 |
| 13 | 0.1 | 1.56 | 1.50 | 0.64 | 0.61 |
| 13 | 20 | 55.7 | 44.6 | 22.9 | 22.5 |
| 13 | 80 | 219.2 | 174.2 | 90.2 | 90.2 |

With 2 of 7 replicas withholding their shares, the figures after 20 blocks of warm-up are within 2% of these.

Cost per block, from `measure_block_cost` with and without `--broadcast-votes` (release without LTO, one core of a host
at load 50). CPU times are the range of three alternating runs, and exclude sockets and TLS.

| Replicas | Messages: leader | All-to-all | Bytes: leader | All-to-all | Leader's CPU, µs: leader | All-to-all | Signer's CPU, µs: leader | All-to-all |
|---|---|---|---|---|---|---|---|---|
| 4 | 14 | 25 | 2,823 | 3,501 | 200-261 | 210-253 | 163-210 | 168-207 |
| 7 | 28 | 68 | 7,206 | 10,120 | 324-354 | 305-383 | 249-277 | 233-297 |
| 13 | 56 | 208 | 20,652 | 32,712 | 546-620 | 461-549 | 406-456 | 329-417 |

The CPU times differ by no more than the host's noise: a follower verifies one quorum of votes either way. The price is
in the packets, which this program does not count.

Real processes on loopback, one group of 7 on 7 cores, three alternating runs of 3 s each. The host was at load 70 to 80,
which inflates `fdatasync`. Latencies are those of `set_profile`, and no run had a view change or a violation.

```sh
SSC_BROADCAST_VOTES=true ssc bench workloads/peer_mix.toml --groups 1 --rate-scale 4 --duration-scale 0.1 --replica-cores 0-6
```

| Updates/s | Votes | p50, ms | p99, ms | Replica CPU per update, µs |
|---|---|---|---|---|
| 2,000 | Leader | 5.9, 4.1, 4.4 | 13.8, 7.5, 8.6 | 1486, 1571, 1607 |
| 2,000 | All-to-all | 4.9, 4.4, 3.8 | 10.1, 12.4, 7.8 | 1517, 1491, 1541 |
| 20,000 | Leader | 20.8, 17.8, 16.8 | 52.0, 45.9, 50.9 | 219, 219, 225 |
| 20,000 | All-to-all | 15.4, 19.8, 20.1 | 37.7, 51.9, 56.5 | 217, 229, 229 |

The expected CPU penalty of the extra packets did not show above the noise, and neither did a gain. Loopback packets
are cheaper than those of a virtual machine's network, where this has not been measured.

## Choice

Off by default. Within one site it gains at most 0.06 ms in simulated time and nothing measurable with real processes,
for 1.8 to 3.7 times the messages. At 20 ms and more it cuts the latency by 20 to 23%, and a group makes fewer than
50 blocks per second, so the messages hardly matter: turn it on with `ssc node run --broadcast-votes`.
The interval does not change, because the next proposal waits for one round trip of votes in both designs.
