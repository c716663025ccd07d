# Remembering the types of earlier modules

## Problem

The [upgrade plan](upgrade-plan.md) compared the new module with the live ones. Data and messages outlive those: a hidden field, a member in a slot, a call in a
stream, a retained event. Testers showed wrong answers for each (builder-1, -2, -5, -9 and suspects-2). The options below were reasoned about, and only the
chosen ones were built.

## What to record

| Option | Assessment |
|---|---|
| A name and a digest per hidden member, as in version 4 | It cannot compare indices or defaults, and unrelated types conflict |
| A name and its types | An absent field with another default would be refused for good, because of an unrelated struct with that name |
| The whole schema of each earlier module | A slot moves to other positions of its type, so comparing by position is wrong. It also grows with each undo |
| **The deployed types, with each hidden member at its owning type** | Chosen. One structure serves storage, parameters and events |

`TypeGraph` holds the types of all modules of an upgrade. It passes the members that a reader lacks along each flow of values until nothing changes. A module that
stays live has flows to and from the new one, which replaces the rule about split types. Equal members are merged, so repeated undos add nothing.

The record is in the storage formats, which moves and exports already carry. Version 4 skips the new parts, and sees that its own record is incomplete.

## The timers and own calls of a suspended invocation after an undo

| Option | Assessment |
|---|---|
| Drain, as for `--break-interface` | Any module that can call may call itself. So the undo of an added parameter field or method would be refused for nearly every service with long sleeps |
| The SDK declares the methods that its clients name | It helps neither deployed modules nor those that call by a string, and the linker offers no list of what it has kept |
| **Run such work on the undone module** | Chosen. The argument decides, so no timer needs a tag: it runs there only if the deployed module would lose a part |

An argument does not show its order, so another order or default still drains. The price is that undone code can start again. A timer that sets itself again with a
withdrawn member keeps it running, until a module reads that member or the timer is cancelled.

The reply of an own call was overlooked at first (dowel-3). A drain would refuse the undo of each added reply field, and running all own calls on the undone module would
keep a withdrawn bug alive for the invocations of the deployed one. So the module of the calling invocation decides.

## Calls in transit when the order changes

| Option | Assessment |
|---|---|
| A send time in each message of calls | It depends on the clocks of two groups, and version 4 drops a message with an unknown item |
| Wait for the next acknowledgement | It is delayed by up to 250 ms, in which the calls of an updated caller would be rejected |
| A new request and answer | Version 4 never answers |
| Repeat the grant of the call window | Chosen first. Its confirmation covers only the direct stream, so holds and earlier paths each needed a further condition, and version 4 has none of those ([dowel-1](bugs/dowel-1-forwarded-call-passes-the-fence.md)) |
| **Request the settlement of that name** | Chosen. Version 4 confirms it behind all calls to the name, wherever they wait. The name does not move until then |

A queued call has no mark of its age, so the fence rejects at the induction. All other rejections are where a task starts.

## What the property tests refuted

Values now carry the names and defaults with which they were first read. A second model has timers, calls that start late, replies and events.

- A queued `None` passed an undo that withdrew its parameter, and then read as the default of a later module (history 2,914). The check of pending arguments now uses the record too.
- Two suspended modules met in a field that the new module lacked, with two types for one name (history 7,903). Hidden fields now take part in the check for conflicts.
- A stored variant fitted a struct with a field of its name, within which a default changed (history 11,952). The scan now refuses to read an enum as a struct, or the reverse.

A first version copied the parameter types for each method, which could exceed the size of the formats. Another added the withdrawn modules to the handoff of a move, and so changed
a layout of version 4.
