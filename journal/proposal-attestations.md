# A proposal as an attestation

## Problem

Only batches of 64 or more signatures were [attested](ingress.md), and all 7 members verified the others. At ten times Beryl's peak, a batch
has about 40. Signatures were 24% of the hot group's profile in `one_of_60.toml`. Attesting every batch had saved 6% of the CPU time, but cost
6 to 13% in latency, because the leader waits for one more message.

## Options

| Option | Verifications of 7 | More packets per batch | Result |
|---|---|---|---|
| **The leader verifies, and its proposal counts as its attestation. So do the sender and f - 1 followers** | 3 | 4 | Built |
| f followers vote without verifying, so that each quorum has an honest verifier | 5 | 0 | Not built: honest members would execute and serve invalid batches |
| A follower relays the batch after verifying it | 3 | 0 | Not built: the sender must sign, and a slow relay delays the block |
| An invalid batch executes as an empty one, so only a share needs the verdict | 3 | 4 | Not built: a replay would need the verdicts too |

The follower's attestation travels while the proposal does. A member that lacks it when the proposal arrives verifies the batch at once, so
no message delay is added. A group of 4 needs no such follower and no packet. The leader still verifies all small batches, so from 64 signatures on it
delegates as before. Everybody verifies a batch of the leader, whose proposal follows at once, and one below 12 signatures. That bound is computed, not tuned.

The [safety argument](ingress.md#safety) needs one more fact in step 3: an honest member proposes only batches that it has accepted. **A leader
must therefore never propose before it verifies.** A member that both sends and proposes a batch counts once.

## Measurements

`peer_mix.toml` on one group of 7, with temporary counters and a switch, alternating. The host had a load average of 150, so only the counts are reliable.

| Case | Before | After |
|---|---|---|
| 2,000 updates/s: verifications per signature | 6.85, 6.85, 6.86 | 3.83, 3.63, 3.73 |
| The same: packets between members per block | 54, 55, 52 | 58, 65, 59 |
| The same: CPU time per update, µs | 425, 424, 407 | 420, 401, 408 |
| Saturated, with mostly large batches: verifications per signature | 4.19, 3.93, 3.93 | 3.81, 3.76, 3.55 |
| The same, if a member waits 1 ms or more for the follower (not kept) | | 4.03, 3.48, 3.67 |

On a quiet host with 32 cores, three alternating runs showed **no gain of the whole system**:

| Case | Before | After |
|---|---|---|
| `peer_mix.toml` at 40,000/s on 7 cores, saturated: µs per update | 146, 151, 154 | 149, 148, 184 |
| The same: refused in the third run | 3% | 21% |
| `one_of_60.toml` at 10x: p50 / p99 of `transfer`, ms | 67 / 129, 67 / 111, 70 / 115 | 71 / 205, 71 / 113, 64 / 101 |

The CPU time of the hot group was not recorded in those runs. Later, a switch was compared by itself on that host: `one_of_60.toml` at 8x, `quick` without LTO,
three runs of 9 s each. **Followers use 7% less CPU time,** so the change stays.

| Measure | Without | With |
|---|---|---|
| Mean of the followers, cores | 0.73, 0.73, 0.75 | 0.70, 0.67, 0.70 |
| Leader, cores | 0.84, 0.78, 0.83 | 0.82, 0.86, 0.82 |
| p50 / p99 of `transfer`, ms | 65 / 120, 62 / 125, 68 / 131 | 62 / 122, 63 / 114, 62 / 125 |

## Wrong guesses

- The guess was that a saturated `peer_mix.toml` verifies each signature 4 to 5 times. It was 4, and 3.4 to 3.6 for large batches, so at
  most a quarter of its 26% could go. The rest is the floor of f + 1 verifications.
- A batch that waits for the proposal blocked the later ones of its sender. A faulty sender could hide one from the leader, and delay each vote by 100 ms.
  A batch now counts as needed if a later one of its sender is.
