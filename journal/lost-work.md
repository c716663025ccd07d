# Work that disappeared without a trace

## Problem

In version 1, a timer whose method an upgrade had renamed never ran, and nothing was logged. Dropping refused calls left
3,449 of 30,000 holds unsettled. Deleting a paused service discarded 26,215 accepted calls. A renamed storage field
restarted at its default.

## Cancelling a timer

The first design returned the timer's key, its due time and sequence number, as an ID. An import gives every timer a new
key, because keys are unique in a group, so the IDs that a service had stored would have cancelled nothing. It would also have
changed the return type of `set_timer`. A name that the service chooses has neither problem, and the service need not store
it. It costs one more record, only for named timers. The name follows the old fields of the timer's record, so records of
version 1 need no conversion.

## Telling a discarded refusal from a handled one

The host sees a refusal, but not what the guest does with it. The SDK can report a dropped `Call`, but not an ignored
`Result`, and older modules report nothing. So there are two counts: all refusals of committed transactions, and those that
the SDK saw dropped. Treating a refusal as handled if a wait for credit follows it was rejected: that hides a real loss in a
method that drops one call and waits for the next.

A call that was dropped after its response had arrived was not counted at all. The end of each resumed transaction now
examines the slots that it releases.

## Types that the schema cannot describe

The format of an untagged, internally tagged or flattened type is `Any` before and after a change.

| Option | Result |
|---|---|
| Refuse every upgrade of such a field | Users would force every upgrade, which also overrides the other checks |
| A fingerprint of the type's source | The service macro does not see the definition |
| A fingerprint of the compiled decoder | It would change with the compiler and with inlining |
| Probe the type through serde's error messages | An untagged enum's error names no variant |
| The new module decodes and encodes the stored values | Chosen. It is exact for the stored data, but bounded by fuel |

The group passes the values as an argument, so the query needs no storage and reveals nothing to a public caller. A value
may hold unknown fields from a later version, so the rule is that the new module loses no more of it than the deployed one.

Timer arguments are checked in the same way, by starting the method as a query. Comparing the parameter types as text would
refuse a wider integer and miss a changed struct.

In one run of the test profile on a loaded host, the check of 65,536 timers used 111 million fuel and 56 ms, and decoded 5,933
arguments. The fuel for values covered 59,000 unit variants of a tagged enum, in 260 ms. The group executes nothing else
meanwhile.

## Forcing

The forced commands are new variants of `Command`, because queued commands are stored. One flag overrides all checks, so a
rejection lists all findings. Pending timers count as unfinished work for a deletion, since a timer may be a refund.
