# lossy-leader: a leader with packet loss stayed for seconds

**Found by** the runs of `workloads/gray/packet_loss.toml` in [gray failures](../gray-failures.md#other-rates).

**Cause.** A member judged its links by the mean wait of a packet, against a threshold that grows with the typical wait. A retransmission takes 8 to 28 ms, so
5% loss adds less than 1 ms to that mean, and load or a crowded host hides even 20%. The simulator's retransmissions take 200 ms, and so it replaced such leaders at once.

**Fix.** Each member reads from TCP which fraction of its packets it has retransmitted, less those that the peer reports as duplicates. The fraction that more than half of its links
within the group reach counts three times as [steal time](../steal-time.md). Like that, it does not depend on the load, and f peers cannot cause it. A leader thus resigns at about 1.5% loss, and a follower goes on standby at 7%.

That comparison had [a bug](gimlet-2-equal-loss-rotates-leaders.md), whose fix replaced it.

These are two runs each of Beryl's mix on 2 groups of 7, with loss in both directions at one leader. Cells are the seconds from the fault to the resignation, and the `recovery_s`. A dash means no recovery within 10 s.

| Loss | Before | After |
|---|---|---|
| 5% | 8.1, 7.5; 0, 0 | 0.8, 1.2; 0, 0 |
| 10% | 2.5, 4.5; 0, 1.9 | 0.8, 0.7; 0, 0 |
| 20% | 1.5, 5.6; 1.2, - | 0.5, 0.6; 0.6, 0 |
| 20%, with all 14 replicas on two cores | 4.8, 9.8; -, - | 0.6, 0.4; 1.1, 0.7 |

**Cost and limits.** Each member makes one system call per peer and 500 ms. Loss of inbound packets alone, and loss on other systems than Linux, is still found only by the delays. If a leader's own traffic
overflows its link, its successors will resign too. No run had such a link.

**Tests.** `sender_measures_the_packets_that_the_receiver_drops` and `leader_resigns_within_2_s_for_packet_loss_on_most_links_but_not_on_f`.
