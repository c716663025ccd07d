# Many subscribers

**Problem.** A gateway encoded and wrote each event once per subscriber, at 10 µs. A subscriber whose replica had no lease left polled without a delay.

**Decision.** The first reader of a batch encodes it for all. A write alone costs several microseconds, so 1 µs per delivery at 100 events/s needs about ten events
per write. After a small write, the next one therefore waits for an interval that grows with the subscribers of the gateway, up to 200 ms. A rare event does not wait.
Both clients back off after two leases that have ended at once, unless the service has revoked them.

**Not built.** 8 KB per subscriber is out of reach while hyper holds two buffers of 8 KiB per connection. Taking the socket from it would need handwritten HTTP framing.
