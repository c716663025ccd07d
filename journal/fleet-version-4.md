# Version 4 on separate machines

One machine of 32 cores cannot carry 60 groups of 7 even at 1x, and its packets cost microseconds and arrive at once. Each section names a question that it
has therefore left open. Fewer groups would hide the cost of 59 streams, so these runs use 105 hosts of 4 cores and 16 generators of 8.

## Which savings of packets and message delays shorten a transfer?

The candidates are lingering fan-out slices, streams at the leader, fewer wake-ups, earlier proposals and one `fdatasync` per block. One machine counts their
packets, but cannot show whether the leader's extra work outweighs a saved delay.

A build of `39a91354` with switches changed its setting every 2 s on one running cluster, under `beryl_peak.toml`. It had no balancer, and its committed Beryl modules
had no tail call yet. The least round trip was 2 ms. Steal time had a median of 3 to 5%, and reached 41% on single hosts. Hosts were about 40% idle.
The table has p50 / p99 in ms as one generator saw them. The histories were not merged; that generator's own check found no violation.

| Setting | `chat` at 5x | `transfer` at 5x | Its median in each period | `transfer` at 1x | At 10x |
|---|---|---|---|---|---|
| None | 165 / 358 | 329 / 570 | 364, 289, 335 | 170 / 392 | 893 / 1,609 |
| Lingering fan-out slices | 154 / 357 | 292 / 507 | 310, 262, 298 | 165 / 386 | 912 / 1,363 |
| No wake-up for requests and slices | 160 / 356 | 337 / 568 | 380, 323, 295 | 202 / 404 | 679 / 1,886 |
| Proposals before verification | 148 / 332 | 288 / 534 | 378, 297, 284, 223 | 205 / 536 | 938 / 1,484 |
| No `fdatasync` for the lock, as an unsafe bound | 160 / 370 | 332 / 588 | 340, 335, 322 | 204 / 394 | 732 / 1,195 |
| No pause between blocks | 161 / 343 | 334 / 545 | 364, 306, 340 | 203 / 435 | 621 / 1,028 |
| Lingering, early certificates, and the leader serves slices | 167 / 386 | 379 / 653 | 404, 402, 337 | 176 / 339 | 579 / 1,165 |
| The same, and the leader also pulls them | 138 / 343 | 297 / 523 | 284, 339, 273 | 143 / 309 | 466 / 941 |
| Lingering, and batches with the share | 154 / 368 | 328 / 568 | 357, 289, 332 | 142 / 377 | 657 / 1,321 |
| All but the `fdatasync` and the pause | 133 / 331 | 283 / 515 | 291, 274, 289 | 138 / 221 | 541 / 1,821 |

The figures at 1x and 10x are from one or two periods each, and the backlog at 10x carries over between them, so only 5x supports a choice. There, one `fdatasync` per block,
fewer wake-ups and the pause change nothing. Lingering gains about a tenth, and costs `post` 30 ms. A leader that pulls the slices shortens `chat` by another tenth, and one that
only serves them loses. No group changed its view, and the objective was still missed at 1x, so view changes are not needed for that tail.

## Where does the time of a transfer go, with tail calls and the balancer?

On one machine a message delay is a few microseconds, and no host loses time to its neighbours, so it cannot show which stages and which hosts make the tail. A build that traces
each stage runs 1x, 5x and 10x, and rotates through the candidate designs: streams at the leader, relayed batches, and overlapping blocks.

## Does the tail go with leaders that avoid steal time, and does the scheduling of a replica matter?

Steal time and the waits behind a host's network threads exist only on separate virtual machines. A second traced build has streams at the leader and that choice of leaders, and rotates through seven ways of scheduling.

## Do real disks and a state beyond the memory behave like the disk model?

The model delays reads by a constant and has no page cache, and one machine has too much memory for a state that exceeds it. Two groups of 4 on one-core hosts run Beryl's mix and the cold queries.

## How does version 4 compare with version 3 on the same hosts?

The traced runs used different hosts, whose speed differs by more than the changes. Both versions are installed on one fleet, and run in turns.
