# Draining a replica

## Problem

A stopped leader is replaced in about 50 ms, but its uncertified blocks are then covered only by a descendant's
certificate, and every member declines the requests in them. A rolling restart could also stop a second member before
the first served again.

## Options

| Question | Options | Choice |
|---|---|---|
| Handing over | A new message that names a successor; or the existing resignation | The resignation, delayed until the leader's own blocks are certified. The view change rules stay as they are |
| After the drain | Exit; or keep running | Keep running and voting. A supervisor would restart an exited process at once, and an interrupted command then costs no fault tolerance |
| Concurrent drains | Order them through consensus; or announce, check and retreat | Announce, check and retreat. It needs no block format, and two commands cannot both miss each other |
| SIGTERM without a quorum margin | Refuse; or stop | Stop. The service manager would kill the process anyway |
