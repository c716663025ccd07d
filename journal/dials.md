# Dials at the start of many groups

## Problem

500 groups on one machine need 124,750 connections, and took 2 minutes and 5 million dials. Every replica dialed all peers at once, from group 0
upwards, and dialed each stopped peer up to 100 times in 10 s.

## Choice

A replica runs 32 dials to other groups at a time, starting after its own group, so few pairs dial each other together. A dial counts for at most 1 s, so
paused peers cannot hold the limit. The delay of a redial grows with the number of scheduled ones. Members of the own group are exempt.

These are single runs of 140 groups, or 9,730 connections, on one core of a busy machine. That is about the load per core of 500 groups on ten.
Dials include those of the readiness checks. The parts were not measured separately, and 500 groups were not run.

| Start | Before | After |
|---|---|---|
| By `ssc dev` | 34 s, 81,431 dials | 27 s, 48,085 dials |
| All at once | 60 s, 72,141 dials | 21 s, 22,296 dials |

On two cores under less load, `ssc dev` took 6.3 s and 39,972 dials before, and 6.4 s and 28,820 dials after. Its profile is flat, with half in the kernel.

## No connection for an unused pair

The mesh itself was the rest of the cost. Above 128 groups, a pair is now connected at its first message: the carrier of the source subscribes, and its server
subscribes in return. Smaller clusters keep the mesh, because that first message waits for one or two handshakes. These are single starts of `ssc dev` on 8 cores of a busy machine.

| Groups | Full mesh | From the first message |
|---|---|---|
| 140 | 2.0 s, 22,362 dials | 1.1 s, 430 dials |
| 500 | Not run again | 4.5 s, 1,881 dials |

A pair that has ever had a message is connected at every start, because that also exposes a rollback of an idle stream. So a cluster in which all pairs are used still starts with the full mesh.
