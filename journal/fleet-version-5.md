# Version 5 on separate machines

Each section names a question that one machine of 32 cores has left open.

## What does a message delay consist of?

On one machine a packet arrives in microseconds. On a fleet, a block's six message delays take most of its cycle, and [shorter cycles](leader-streams.md) gained nothing. Four hosts
measure round trips, the CPU time of a packet and the time of a log write, idle and under a rate of packets.

## Where does the time go at full size?

One machine cannot carry 60 groups of 7 at 5x. A traced build runs 1x, 5x, 10x and 20x on 105 hosts, and rotates through the candidate changes.
