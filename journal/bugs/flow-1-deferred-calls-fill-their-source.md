# flow-1: calls that wait for many paused services take all space for growth in their source

**Status.** Version 4 has [removed](../call-windows.md#limits-of-earlier-fixes) this mechanism, and its limit with it.

**Found by** a model, as the tester "flow".

**Symptom.** Bursts to 12 paused services of a full group left 102 MB of deferred calls in a source with 64 MB for growth. All its writes failed.

**Cause.** Beyond their share, only the callees with deferred calls were refused. Each further callee got the whole share of the stream, which its decline emptied again.

**Fix.** The source cannot know which callee will be declined, and refusing all would starve running ones. So beyond that share, the stream to a declining group holds
a sixteenth of the remaining space, and at least 256 KiB.

**Test.** `calls_to_many_paused_services_leave_their_source_space_for_growth` in `ssc-execution`.

**Cost.** While that share is used, calls to running services of that group have a smaller window.

**Limit.** Each further paused callee still takes one window, so many dozens leave little space.

**What failed.** A minimum of 64 KiB refused a call to a running service in seed 4 of `calls_that_wait_for_random_pauses_delay_no_other_call`.
