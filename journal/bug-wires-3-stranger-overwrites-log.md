# wires-3: queries of any key erase the log of a service

**Status.** Open. No fix has been built. [stranger_overwrites_log.mjs](../known-bugs/wires/stranger_overwrites_log.mjs) is expected to fail.

Found by a model, as the tester "wires". A read-only device of a new key sent 512 queries with an unknown parameter. `ssc logs` then no longer named the key that had aborted an invocation.

**Cause.** The failure of each signed query goes into the one ring that also holds the lines of the platform.

**Why it remains.** Dropping the lines of queries does not fix it, because 512 such updates from any key do the same. The lines of the platform need a ring of their own. `LogPage` has only
a start index and consecutive lines, so that takes a new diagnostic query, and its own records in moves and deletions.
