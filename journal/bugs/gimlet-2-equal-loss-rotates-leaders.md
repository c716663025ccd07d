# gimlet-2: equal packet loss on all links made the leaders resign in turn

**Found by** the model tester `gimlet`, in the fix of [lossy-leader](lossy-leader.md). With 3% loss on all links of a group of 7, 15 leaders resigned in 30 s. No request failed.

**Cause.** Each member took the median of the loss of its links in 500 ms. A link between followers carries few packets in that time, so the median of a follower
was zero, and only that of the leader showed the loss. The wrong guess was that a measured loss, like steal time, does not depend on the role.

**Fix.** Members report their counts of sent and lost packets by link, which decay with a time constant of 1 s. `packet_loss.rs` subtracts an upper confidence bound of the loss of the
peers from a lower bound of the own loss, so few packets give a wide bound and no resignation. A leader resigns at an excess of 1%, and a follower goes on standby at 5%.

- The own loss is that of all links but the f worst.
- That of the peers omits their links to the member that compares, and pools f + 1 reports after the f with the lowest bounds.

| Option | Seconds until a leader with 5%; 10%; 20% loss resigns |
|---|---|
| A bound for each peer alone | 6.5, 3.9; 1.2; 1.2 |
| One bound for f + 1 peers together, with a shorter decay and narrower bounds (chosen) | 1.0, 0.9; 0.9; 0.7 |

These are single runs of Beryl's mix on 2 groups of 7 on a busy host. A comparison with what the followers measure on their links to the leader was not tried: a leader that loses packets in both directions raises that too.
With the fix, the tester's script had no resignation in 30 s at 3, 5 and 10% loss, nor at 5% in a group of 4.

**Cost and limits.** A load report grows by 2 to 4 bytes per member, and each member makes one system call per peer and 100 ms. The bounds are statistical. In a model with random
loss of 3 to 20% on all links, 4 of 6,400 runs of 20 s had a resignation, all in groups of 4, and 26 of 6,400 if f peers reported no loss. A group with few packets needs a higher loss, or longer:

| Members | Packets per second on a link of the leader; between followers | Median seconds at 2%; 5%; 10% in the model |
|---|---|---|
| 7 | 300; 100 | 2.0; 0.6; 0.3 |
| 7 | 100; 20 | 9.3; 0.9; 0.5 |
| 7 | 30; 10 | over 20; 2.4; 0.8 |
| 4 | 300; 100 | 3.4; 0.7; 0.4 |
| 4 | 100; 20 | over 20; 2.4; 0.6 |
| 4 | 100; 10 | over 20; 8.9; 1.1 |

Faulty peers that overstate their loss can hide that of the leader, which is then found only by its delays.

**Tests.** `equal_packet_loss_on_all_links_causes_no_resignation_at_any_packet_rates`, and `leader_resigns_within_2_s_for_packet_loss_on_most_links_but_not_on_f`, which now draws single packets for a whole group.
