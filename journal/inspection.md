# Scanning rows, and extracting a service from a backup

## Problem

An owner could see a stored row only through a query of the service, and getting one service back took the restore of a cluster.

## Scans

A scan is a certified inspection that returns raw keys and values. The client converts them with the schema of the module and the SDK's own
key encodings, so the protocol has no JSON. It shares the code of an export that hides the rows of a pending erasure.

A snapshot per scan would give one instant, and was rejected: it is an update, it replaces a running export, and every write pays for it.
Scanning an export gives that instant. The group always reads a whole page of 768 KiB, also for a small `--limit`.

## Extraction

The replay of a backup ends in an executor. Extraction opens one further block on it, takes an ordinary snapshot there and reads its pages. A second
reader of the state would have had to repeat how timers, events, idempotency keys and erasures are exported.

A backup does not list where names are, so extraction starts at the group to which the name hashes and replays each group along its routes. If the
routes form a cycle, the cut lies inside a handoff, and the command refuses. Completing that handoff would need both groups and their
stream. The simulator extracts every service from its backups, and checks that each has the updates that were acknowledged before.
