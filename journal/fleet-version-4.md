# Version 4 on separate machines

One machine of 32 cores cannot carry 60 groups of 7 even at 1x, and its packets cost microseconds and arrive at once. Each section names a question that it
has therefore left open. Fewer groups would hide the cost of 59 streams, so these runs use 105 hosts of 4 cores and 16 generators of 8.

## Which savings of packets and message delays shorten a transfer?

The candidates are lingering fan-out slices, streams at the leader, fewer wake-ups, earlier proposals and one `fdatasync` per block. One machine counts their
packets, but cannot show whether the leader's extra work outweighs a saved delay.
