# Gray failures and noisy hosts

## Problem

A leader with 5% packet loss or a tenth of its CPU stayed in place. On a fleet with steal time, leaders resigned 253 times in
eight minutes, and the runs with the most view changes had the worst p99. A transfer passes through about 15 single members: the
leader of each block, a server and a puller per stream, and its client's replica. If each stalls for 0.07% of the time, 1% of the
transfers meet a stall. So the limit is the latency of the best members, and the design must find them.

## View changes are a symptom

`cargo test -p ssc-sim --test gray_failures -- --ignored --nocapture` runs 8 seeds of 4 groups of 7 in simulated time, with updates
of five blocks. One member per group stalls for 20% of the time, and the others for 2%. The variants were temporary switches.
The stall model is assumed, not fitted to a fleet, and simulated connections cost no handshake.

| Old code | p50 / p90 / p99, ms | View changes |
|---|---|---|
| No stalls | 146 / 166 / 184 | 0 |
| No stalls, and resignations at random | 147 / 167 / 187 | 186 |
| Stalls | 161 / 208 / 327 | 0 |
| Stalls, and resignations at random | 162 / 217 / 329 | 185 |

The guess was that handovers were expensive. They cost almost nothing. The fault was the measure: the duration of the rounds of the
event loop misses a stall of an idle process, and every lost packet. It also needed 6 slow intervals of 8, which bursts rarely give.

## Design

| Option | Verdict |
|---|---|
| The leader times each `Ready`, and names the late members | Not built. It cannot judge the leader, and lets it place streams |
| The lateness of the node's timers, and `TCP_INFO` | Not built. Two mechanisms, of which neither sees a stalled tunnel or runs in the simulator |
| Pings between all pairs | Not built. They add packets |
| **A timestamp in packets that leave anyway** | Covers stalls, loss and queues in both directions. Each member compares its row and column of the matrix with the others |

With the same member noisy throughout, measured from 3 s on:

| Variant | p50 / p90 / p99, ms | p99 of the worst seed |
|---|---|---|
| Old code | 161 / 203 / 303 | 342 |
| All changes, with a standby and a resignation at the third excess | 155 / 182 / 211 | 220 |
| Without resignations | 156 / 187 / 246 | 304 |
| Without the backup signing attempt | 158 / 189 / 224 | 239 |
| Without the immediate redirect and the announcement of a new carrier | 155 / 183 / 212 | 224 |
| Half the backup delay | 154 / 182 / 212 | 233 |
| Almost no penalty for late signers | 154 / 181 / 209 | 214 |
| A standby at the first excess, and a resignation at the second | 156 / 183 / 214 | 235 |

The stream changes gain nothing here. They are for a paused carrier, whose streams now resume within 650 ms in the exchange's test.

If another member becomes noisy every 6 s, the first stalls decide the p99, and **little is gained**:

| Excesses until a standby, and until a resignation | p50 / p90 / p99, ms | View changes |
|---|---|---|
| Old code | 161 / 208 / 327 | 0 |
| 3, 3 | 157 / 190 / 327 | 5 |
| **1, 3** | 156 / 187 / 301 | 5 |
| 1, 2 | 156 / 187 / 307 | 5 |
| 1, 1 | 156 / 186 / 302 | 7 |
| 1, 2, at half the threshold | 156 / 186 / 302 | 12 |

Only redundancy would hide a first stall: a second subscription per stream, and a second copy of each request. [Both were tried](#redundancy).
`member_that_has_just_become_slow_delays_no_update` is the expected failure: 3 of its 800 updates exceed 250 ms. Copies would not hide the first stall of a leader, which lasts up to 200 ms in that
model, as long as the failure detector waits. The table shows that reacting at the first excess already gains nothing more.

Two more changes were not measured alone. A client forgot `Standby` after 2 s and then sent real requests for 20 ms, which is 1% of
them; it now renews the report with a copy. And most packets end their burst, so only TCP's timeout detects their loss. It is now 28 ms instead
of 200 ms on Linux 6.15 and later. A shorter one would also shorten delayed acknowledgements below a block interval, and add packets.

## Redundancy

[`redundancy.patch`](../experiments/slow-members/README.md) ran the 8 seeds of `measure_noisy_hosts`, on a later build than the tables above.

| Variant | Of 6,400 updates, above 250 ms | p50 / p99 / slowest, ms | MB between replicas |
|---|---|---|---|
| **None** | 25 | 127 / 200 / 389 | 236 |
| Each request goes to two members | 31 | 127 / 186 / 362 | 257 |
| Two members pull each stream, from two servers | 43 | 130 / 216 / 410 | 291 |
| A silent leader is suspected after 50 ms | 18 | 127 / 191 / 454 | 236 |
| Two requests and two pullers | 24 | 129 / 186 / 362 | 311 |
| Two requests and 50 ms | 19 | 126 / 186 / 472 | 258 |
| All three | 1 | 128 / 181 / 256 | 312 |

**Only all three together help,** because an update meets the stalled member in any of its roles. The expected failure then passes, and so do the other gray cases. But all traffic pays: 32% more bytes,
and each request and slice is in two batches, so its signature is verified twice. That is throughput at saturation, for 0.4% of the updates on noisy hosts. So the patch is not applied.
The shorter wait added no view change here. It did not run on crowded hosts or between distant sites.

## Gray failures

Simulated, with a retransmission after 200 ms. The p99 is from 3 s after the fault, in ms, at the thresholds "3, 3".

| In every group | Before | After |
|---|---|---|
| The leader; a follower has a tenth of its CPU | 996; 536 | 191; 191 |
| The leader; a follower loses 1% | About 1,000; 789 | 187; 192 |
| The leader; a follower loses 20% | Not run | 188; 189 |
| f members are paused | 184 | 195 |

The simulator does not reproduce the fleet's miss with f paused members. All five others must then sign each block, so none can be avoided.

Real processes ran `workloads/gray` once each, on 3 groups of 7 with a round trip of 3 ms on a shared host. Every fault had a `recovery_s` of at most
0.7 s, except the 3.7 s of `noisy_hosts.toml`. The p99 over all classes was about 95 ms without a fault, and that of the worst second was 336 ms under loss, 238 ms with a
slow CPU, 299 ms with a one-way cut and 987 ms with f paused members. The old code ran on a busier host, so its figures do not compare. Its leader
with 20% loss stayed for all 9 s, at a p99 of 1.0 to 1.8 s.

## Other rates

`measure_other_rates` runs 6 seeds of each case, after [a bug](bugs/streams-stay-on-a-lossy-server.md) that 5% loss had shown. The p99 is from 3 s after the fault.

| In every group | Mean time to a view change, s | p99 of the seeds, ms |
|---|---|---|
| The leader loses 2%; 10%; 20% | 1.45; 0.88; 0.78 | 149 to 196; 150 to 172; 160 to 171 |
| A follower loses 2%, 10% or 20% | None | 147 to 154 |
| The leader; a follower has a tenth of its CPU | 0.64; none | 149 to 153; 150 to 155 |
| The leader and its successor are paused | 0.32 | 149 to 154 |

The 5 s windows that include the onset of `f_paused.toml` miss the objective by design: a paused leader is detected after 200 ms of silence, and a paused successor later still.

Real processes ran all of `workloads/gray` and `workloads/recovery` once, the latter also on version 3, with 2 groups of 7 at half the rate or less, and with a fifteenth to a fiftieth of the large states. No run had a violation or an
unanswered request. The machine had a load average of 60 to 95, and both versions missed the objective throughout, so those runs show nothing about it. **A leader with 20% loss stayed there.**
The probable cause is that the threshold for slowness grows with the typical delay, and doubles on a crowded host, while a retransmission still takes 28 ms.

These single runs followed at a load average of 28 to 50. Cells are the `recovery_s` of each fault.

| Workload | Result |
|---|---|
| `slow_cpu.toml`, `one_way_cut.toml` | 0 s for all faults |
| `f_paused.toml` | 0.4 s; version 3 took 1.5 s on a busier machine |
| `packet_loss.toml`: a follower with 5 and 20%; the leader with 1, 5 and 20% | 0, 0; 0, **4.0**, 0.5 s, with one view change. Commit `1093bda9` had 0 s throughout, also with one |
| The same with 2 and 12%; 3, 10 and 15% | 0, 0; 0, **3.4**, 1.9 s |

**A leader with 5 or 10% loss missed the target of 3 s** in those two runs. In the first, only one of three lossy leaders was replaced. One pair does not show whether that is a regression.
