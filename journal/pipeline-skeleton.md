# Which change to the pipeline would lower the latency of a fleet

## Problem

On 60 groups of 7, with four replicas on each of 105 four-core hosts, `8abe893` met the objective only at 1x. The round trip
was 1.2 to 4 ms, and `fdatasync` took 0.4 to 1 ms. Latencies are p50 / p99 in ms.

| Rate | Blocks/s | `set_profile` | `chat` | `transfer` | Refused |
|---|---|---|---|---|---|
| 0.01x | 40 | 16 / 55 | 46 / 89 | 73 / 122 | 0 |
| 1x, three runs | 56 to 60 | 34-36 / 74-83 | 95-101 / 160-179 | 163 / 254, 163 / 247, 159 / 232 | 0 |
| 2.5x | 40 | 53 / 117 | 146 / 247 | 243 / 364 | 0 |
| 5x | 29 | 77 / 169 | 214 / 376 | 399 / 588 | 0 |
| 10x | 16 | 288 / 1,273 | 748 / 1,782 | 1,406 / 2,445 | 6 to 8%; the p99 is of the completed ones |

Goodput saturated at 9.1x, with event loops that were half idle. A new consensus pattern is expensive to build, so the
candidates were first tried in `experiments/pipeline-skeleton`, on the same hosts.

## Options

An *item* is one request, call or response at one replica. With 10 µs per item, and three groups at three times the client
load, the skeleton is close to the product in medians and block rates. Its p99 varied by up to 20x between runs, so the table
has the median of `transfer` in ms, for each of two or three runs of 11 s.

| Change from the calibrated case | 1x | 2.5x | 5x | 10x |
|---|---|---|---|---|
| None | 130, 138 | | 331, 375 | |
| Clients flush every 5 ms | | | 334, 323 | |
| Execute after the vote, not on the prepare certificate | | | 307, 300 | |
| No skew | | | 293, 303 | |
| **4 µs per item** | | | **226, 226** | |
| All four together (no client flush interval at 1x; 8 ms at 10x) | 97, 116 | 124, 135, 146 | 178, 182 | 290, 272, 283 |
| That, with chained rounds: one packet each way per block, batches relayed by the leader | 95, 115 | | 211, 221 | |
| That, with one phase signed by all 7 members, executing before the vote | 97, 108 | | 183, 184 | 270, 262 |
| No cost per item, and no `fdatasync` | 80, 94 | | | |

## Choice

The guess was that chained rounds would halve the latency. They gained nothing at the median, and neither did a single phase,
although chained rounds had the lowest p99 at 1x: 164 and 167 ms, against 199 and 210. The CPU time per item is the largest
lever, because it lengthens the block cycle, which a transfer waits for about nine times. Executing after the vote gains about
a tenth. So the protocol stays, and the work goes into the cost per item and into overlapping it with the network rounds.
