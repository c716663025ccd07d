# callers-9: the backlogs of event streams escape the memory limit

**Found by** a model, as the tester "callers".

**Symptom.** 3,800 streams that started at index 0 and stopped reading grew a gateway by 700 MiB.

**Cause.** Each subscription holds the events of its own grant, and nothing counted those.

**Fix.** A backlog and its text count against the share of their address, after the first grant and after each later one. Without memory, a new stream
gets 503. An open one ends, and its client resumes from its last ID.

**Test.** `backlogs_of_event_streams_count_against_the_memory_of_their_address` failed before.

**Cost.** One address can have about 200 unread backlogs.
