# tools-1: `ssc stream repair --between` of two healthy groups destroys a service that is being handed off

**Found by** a model, as the tester "tools".

**Symptom.** A repair during the handoff of 30 MB of timers exited with 0. The service was then in neither group, its name could not be
created again, and every listing failed. This is J37 without a rollback.

**Cause.** The source erased its copy at the handoff, so the stream had the only copy of the timers, the invocations and the last writes. The
repair discarded that stream, and the destination discarded the staged storage.

**Fix.** A repair discards no handoff (`moving/retransmission.rs`). The source retains every message that can be unconfirmed at the handoff until the
destination confirms the installation, and starts each repaired stream with them. The destination keeps its staged copy until then, applies a message only at
its offset in the batch, and repeats a discarded confirmation. Calls that were open between the two groups end with `OUTCOME_UNKNOWN`, as in any repair.

| Option | Verdict |
|---|---|
| The command refuses a repair during a move | No. A move can start after the check, and a broken stream needs the repair |
| The destination asks for what it lacks | No. Calls would circle between the groups for a round trip, and lose their order |
| The source takes the service back | No. Other groups have been redirected, and the destination may already run it |

**Test.** `repairs_of_healthy_streams_at_any_step_keep_the_service_in_one_group` in `ssc-execution` applies two repairs from each round of a move on, at different
times in the two groups. `destination_that_was_rolled_back_installs_no_incomplete_copy` checks the offsets.

**Cost.** The source writes the handoff and the writes after the last page twice, and keeps at most 2 MiB of the latter. There are three new stream messages and two new tables.

**Limit.** A destination that is rolled back to before the end of the copy, by more than f faults, still loses the service. The move then fails with that cause.
