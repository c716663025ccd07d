# Many subscribers

**Problem.** A gateway encoded and wrote each event once per subscriber, at 10 µs and 24 KB. A subscriber whose replica had no lease left polled without a delay.

## Decisions

- **The first reader of a batch encodes it for all.**
- **Writes are joined.** A write costs far more than its events. After a small write, the next one waits for an interval that grows with the subscribers of the gateway, up to 200 ms. A rare event does not wait.
  A write takes all its batches under one lock.
- **hyper writes only the head of a subscription.** Its two buffers and its state were three quarters of the memory. This was first judged to need handwritten HTTP, but it needs only the size line of a chunk.
  A new instance of hyper reads the next request. Closing the connection instead would cost a TLS handshake per lease.
- **Both clients back off** after two leases that have ended at once, unless the service has revoked them. The Rust client uses the time at which the replica ended the lease:
  a reader that first waits for its write interval would see a lease of 200 ms, and poll five times per second.

## Measurements

`experiments/listeners` has the commands. The first two rows are three alternating runs on a quiet machine of 32 cores, which also ran the subscribers. "Before" already had the first two decisions, without the single lock.
No run had a gap or a closed connection.

| Case | µs of a gateway per delivery, before | After | KB per subscriber, before | After | p99 in ms, after |
|---|---|---|---|---|---|
| 10,000 subscribers, 100 events/s | 1.99, 2.09, 2.28 | 1.61, 1.61, 1.62 | 20 | 4.1 to 4.4 | 223, 232, 226 |
| 100,000 subscribers, 50 events/s | 3.64, 3.56, 3.74 | 2.87, 2.98, 2.93 | 19 | 3.3 | 229, 243, 237 |
| 100 subscribers, 20,000 events/s, one run on a busy machine | 0.10 | | | | 40, before |

**1 µs per delivery is missed** at 100 events/s. Both rows cost about 30 µs per write, of 20 and 10 events, so by arithmetic 1 µs needs about 170 events/s. In a profile on a busy machine, the kernel had 63% of the
time, which on loopback includes the receiving side. There a write cost 12 to 28 µs. The wake-ups of 32 idle worker threads may explain the difference; that was not measured. A longer interval would
spend the margin of the p99.

On the busy machine, with a load average of 80, the 100,000 subscribers fell 5 s behind. The memory excludes socket buffers and TLS.

**Beyond the leases.** With 140,000 pairs of a service and a gateway on one replica, the group ran 1,516 to 4,340 reads/s in three periods of 10 s, renewals included. Version 3 ran 83,647.

**A million subscribers were not run.** Extrapolated from 100,000 at 50 events/s, they need 100 gateways of 10,000 with 150 cores and 3.3 GB in all, and 80 Gbit/s at about 200 bytes per event.
Their group sends each batch 100 times and answers 19,000 renewals per second.
