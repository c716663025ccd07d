# Fewer packets per block, and fewer message delays per hop

## Problem

At 5x on 60 groups, a host is 40% idle, and receives about as many TCP segments per second as at 1x. A block takes 28 packets of
consensus and 36 of batches, and fan-outs make it send a slice to nearly all 59 peers. A hop takes ten message delays: the
certificate, the slice, half a cycle of six, the batch, and four of consensus. From leader to leader it would take eight.

`ssc bench` now reports slices, packets and bytes per block.

## Variants

`experiments/network-switches` rotated ten settings every 2 s on one fleet of 60 groups of 7. Each setting got three or four
periods at 5x, but **only one at 1x and 10x** (two for `lfS` at 1x). Cells are the p50 of `chat` and of `transfer` in ms, as the median
of 16 generators. At 5x, the p50 of `transfer` varied from 289 to 364 ms between periods of the baseline, so it decides little.
At 10x, latencies fell along the rotation, and even `z` appears to gain.

| Setting | 1x | 5x | 10x |
|---|---|---|---|
| None | 93, 164 | 165, 331 | 305, 896 |
| **`l`: fan-out slices linger** | 93, 155 | 152, 292 | 277, 914 |
| `w`: no wake-up for requests and slices | 103, 201 | 161, 334 | 288, 675 |
| `o`: propose before verifying | 98, 207 | 149, 289 | 268, 937 |
| `u`: one `fdatasync`, as an unsafe bound | 88, 197 | 161, 335 | 249, 730 |
| `z`: no pause | 97, 206 | 162, 335 | 268, 623 |
| `lfS`: `l`, and the leader serves the streams | 94, 177 | 168, 378 | 279, 586 |
| `lfSP`: `l`, and streams run from leader to leader | 80, 138 | 138, 300 | 226, 466 |
| `lm`: `l`, and batches leave with the share | 85, 148 | 151, 325 | 259, 667 |
| `lwfSPom` | 75, 133 | 133, 287 | 225, 540 |

On one machine with 3 groups and a modelled network, the p50 of `chat` was 73 ms without a switch, 66 with `fSP` and 63 with `fSPom`.
`w`, `fS`, `o`, `m` and `u` gave 71 to 75 ms.

## Choice

**Lingering is kept, on weak evidence.** It gains about a tenth at 5x, as in the skeleton, and nothing at 1x. It costs fan-outs: the
p50 / p99 of `post` rose from 130 / 308 to 226 / 404 ms at 1x, and from 226 / 430 to 259 / 463 ms at 5x. A first version without the bound of
six induction latencies raised the median of `post` from 7 to 75 ms on 30 idle local groups. With `one_of_60.toml` at 1x on one machine, it
changed neither the slices per block nor the CPU time measurably.

**Leader to leader is the best variant, and was [merged later](leader-streams.md).** It lowers `chat` by a further 9 to 18% at all three loads. The prototype
exempts the leader from the test for slowness, and shortens the puller's limits against faulty servers. A product needs that test to allow for the
leader's extra work, and must move all streams when a leader is paused. Its cost at saturation and on one core is not measured.

## Wrong guesses and rejected designs

- The leader is idle after a certificate, so serving from there looked free. But each connection then carries one direction, and nearly
  every slice costs a TCP acknowledgement: 0.93 per data segment on one machine, against 0.22, and 0.17 from leader to leader.
- One `fdatasync` gains at most 2% at 5x. It also has no simple safe form. A replica that forgot its lock could not time out until it learns
  whether its last vote was prepared, and after an equivocation f silent members can withhold that forever.
- Forwarding before the certificate was not built. A destination must not vote before it has the source's signature, so the safe form saves the
  same two delays as leader to leader, with twice the packets.
- Slices did not get smaller. The [candidates](stream-certification.md) save 32 of 390 fixed bytes each.
