# Draining a replica

## Problem

A stopped leader is replaced in about 50 ms, but its uncertified blocks are then covered only by a descendant's
certificate, and every member declines the requests in them, which clients must send again. A rolling restart could also stop a second member before
the first served again.

## Options

| Question | Options | Choice |
|---|---|---|
| Handing over | A new message that names a successor; or the existing resignation | The resignation, delayed until the leader's own blocks are certified. The view change rules stay as they are |
| After the drain | Exit; or keep running | Keep running and voting. A supervisor would restart an exited process at once, and an interrupted command then costs no fault tolerance |
| Concurrent drains | Order them through consensus; or announce, check and retreat | Announce, check and retreat. It needs no block format, and two commands cannot both miss each other |
| SIGTERM without a quorum margin | Refuse; or stop | Stop. The service manager would kill the process anyway |

## What it gains

Two groups of 7 ran `beryl_peak.toml` at half its rate for 12 s, while each of the 7 hosts restarted once. The runs
alternated, in the dev profile on 10 cores of a host with a load average of 66 to 82, with the data in memory.

| Stop | Refused of 17,961 | p99 of `set_profile`, ms | p99 of `transfer`, ms |
|---|---|---|---|
| Drain, then SIGTERM | 0, 0, 0 | 89, 88, 45 | 228, 224, 104 |
| SIGKILL | 0, 0, 0 | 110, 43, 72 | 199, 65, 142 |

The command took 0.04 to 0.25 s per host. We expected a lower tail, and found no difference beyond the noise: on one host
a closed connection is seen at once, and the client's retries already hide a kill. The measured runs waited for each
host in both cases, so they do not show the drain's other gain, the check of the quorum.
