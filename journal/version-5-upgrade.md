# The first rolling upgrade from a released binary

## Problem

Version 5 changes execution results, and `ssc cluster upgrade` had only run against a test release from the same source. Such a test cannot notice a changed record, log or message, because both sides change together.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Version 3 | Keep a migration from 3 to 4 in this build, or go through the released binary | The binary. The migration wrote the constants and records of the running build, so it would have needed a frozen copy of version 4 |
| Tests of the migration | Keep all, or only those that carry state into this build | The latter. The others ran only released binaries, which cannot change |
| The log | A new format number, or the same | The same, since no record changed. So a directory without its marker no longer names its version, and the key file and the state do |
| What the trial reads | Copy the log and open it, or scan hard links | A scan. Opening repairs the tail, and a copy doubles the space of the log. Each record has a salted checksum, so a segment that the replica recycles meanwhile only ends the scan |
| Guarding the records | Only the real upgrade, or also their layouts | Both. The layout test takes no old binary, and names the record. It had lacked 13 tables and the schedules of timers, which a migration never met |

## The test

`released_version_upgrades_under_load_and_loses_nothing` starts the real binary. Its waits have delays of 50 minutes, so none ends early on a slow machine, and a last start with a later clock ends them. Its `ssc-v5` is a script that keeps the last checkpoint of version 4, and the test asserts which tables that has.

That assertion found the first version of the test too weak: with one erasing client, the group had deleted all range tombstones before its freeze. Four concurrent erasures outrun it.

At first it also allowed no failed request. That failed once beside the other suites, and in 3 of 3 concurrent runs on three shared cores, always before the upgrade: the load saturated the unoptimized binary of version 4, whose gateway then answered 503. So it now repeats a declined request, and accepts a refused call that has not run. A second test has the same kills and only the calls between the groups, and allows neither.

## Groups that a bug of version 4 has stopped

Each remedy ran on the released binary, after the script that shows the halt, and was followed by the upgrade.

| Halt | Remedy | Result |
|---|---|---|
| threads-1 | Restart without `code-cache` | Served at once, in the one run that stopped the group and in two that stopped one member |
| threads-2, threads-3 | The same | Served after 6 and 11 s, one run each. The replay makes the module hot again, so a longer log may lose that race |
| rows-1 | Restart all members | Served after 7 s, one run |
| rows-2 | Restart one member at a time, without its file `diverged`, until three agree | Served after 9, 16 and 25 restarts in three runs, which had certified 0, 3 and 35 such updates |
| waits-1 | Enlarge the disks from 512 MiB to 2 GiB | Served after 3 s, one run |
| design-2 | Stop the gateway | Served after 4 s, one run |

Each remedy deletes only compiled code or the marker of a halt, and the replay checks every certified header, so none can lose an update. The result of a block with rows-2 depends on which turns the workers ran, so each restart is a new draw, and no option fixes the outcome.
