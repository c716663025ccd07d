# Where the manual promised less than the brief

A model-made list of version 2 had 14 places where the manual promises less than the brief, and 26 contradictions between pages. The pages of the
contradictions are corrected, or the bug behind them is fixed. This is the state of the 14.

| Subject | State |
|---|---|
| Calls that fail on full disks | Fixed: [known-18](bugs/known-18-calls-to-a-paused-service.md). A large reply can still become `Failed` with `has_committed` |
| Responses beyond `max_suspended_bytes` | They pass the [disk check](full-disks.md#every-byte-passes-one-check). A flood from the network remains outside the threat model |
| Groups that a moved service depends on | An unstarted group is [fixed](bugs/known-14-unstarted-group-blocks-backups.md). [known-12](bugs/known-12-moved-service-needs-original-group.md) is open |
| Calls across moves and rollbacks | A repair of healthy streams is [fixed](bugs/tools-1-repair-drops-handoff.md). A rollback of more than f members is outside the assumptions |
| A sync of 70 GB | Not measured. [seen-7](bugs/seen-7-sync-to-slow-disk.md) is open |
| The assumptions behind f faults; no background scrub | They stay. No protocol survives a cause that all members share |
| Outcomes beside a result and a reject; dropped and aborted calls; waits for a paused callee | They stay, because each follows from an act of the service or of its operator |
| Sizes and retention; the order of starts; calls that were not awaited; requests accepted before an outage; shares of a block | They stay, as documented limits |

Two pages were narrowed because no system can keep the wider reading: a restored cluster cannot know whether its original has fired a timer, and a process
cannot refuse a signal for lack of a quorum, because its supervisor then kills it.
