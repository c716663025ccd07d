# The node's event loop and transport

All figures are from a shared 32-core host with a load average near 100, so CPU times are inflated and single runs.

## Shape

Packets and system calls cost more than signatures on the target machines, so one thread owns the sockets (`mio`,
`rustls`) and the replica: read all that is ready, advance once, write once per connection. An async runtime was not
built for comparison. In a profile of 7 replicas under Beryl's mix (3 groups, twice the per-group rate, host
saturated), the symbols of transport, node and TLS together took 1.2% and the event loop's kernel time 5.5%. That run
made only 5 blocks/s; with smaller blocks the share will be higher.

`epoll_wait` rounds timeouts up to a millisecond, as long as a pacing interval, so waits up to 8 ms use `ppoll` on the
epoll descriptor. Its gain was not measured.

## Keep-alives

TCP keep-alives wake nobody, but miss a paused process and a relay that drops bytes, so they are frames. The first
version sent one 2 s after the last write. A real idle cluster of 420 replicas with about 15 connections each then used
0.38 cores, nearly all for wake-ups. Aligning ticks and keep-alives to the wall clock lets one wake-up serve many.

| `ssc-transport` example `idle`, dev profile: 420 processes, 61 connections each | Cores | Context switches/s |
|---|---|---|
| 2 s after the last write | 0.71 | 16,594 |
| Aligned to the wall clock | 0.31 | 2,989 |

The cost is a burst every 2 s from idle connections. Its effect on tail latency was not measured.

## Start-up

A profile of one CLI command showed that the generator of AWS-LC, which collects CPU jitter on first use, took most of
its time. The switch that disables it is a build-time variable, which `cargo install` would not set, so TLS takes its
randomness from the operating system instead. `ssc status` fell from 46.6 ms of CPU (release) to 7.8 ms (dev profile).
A restarted replica then had all 6 peers 13 to 22 ms after its spawn, in 5 runs. Before this change 420 replicas were
created and serving in 4.6 s.

## One connection per pair

If both sides keep "the connection that the lower ID dialed", one of them may first use the other connection and then
see it close, which consensus takes as a reason to suspect the leader. So the lower ID selects one explicitly, at the
cost of half a round trip.

## Partitions

The first version dropped bytes in a relay in the parent process. `recovery.md` says why a cut at the sockets of the node
replaced it.
