# client-collapse: the Rust client completes nothing beyond its capacity

**Status.** Fixed; see [client-overload](../client-overload.md).

**Found by** a model, with version 3 on 32 cores.

**Symptom.** One group of 4 completes 144,000 to 158,000 operations/s when it is offered up to 180,000. At 270,000, none of those sent after the sixth second
completes, and the generator holds 5.7 GB. The gateway uses the same client.

```sh
ssc bench workloads/beryl_peak.toml --groups 1 --replicas 4 --replica-cores 0-15 --rate-scale 180 --duration-scale 0.17
```

**Cause.** After one refusal, every request ran a route check of its own, which saturated the thread of the client.
