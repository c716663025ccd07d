# tools-1: `ssc stream repair --between` of two healthy groups destroys a service that is being handed off

**Found by** a model, as the tester "tools".

**Symptom.** A repair during the handoff of 30 MB of timers exited with 0. The service was then in neither group, its name could not be
created again, and every listing failed. This is J37 without a rollback.

**Cause.** The source erased its copy at the handoff, so the stream had the only copy of the timers, the invocations and the last writes. The
repair discarded that stream, and the destination discarded the staged storage.

**Fix.** A repair discards no handoff (`moving/retransmission.rs`). The source retains every message that can be unconfirmed at the handoff until the
destination confirms the installation, and starts each repaired stream with them. The destination keeps its staged copy until then, applies a message only at
its offset in the batch, and repeats a discarded confirmation. Calls that were open between the two groups end with `OUTCOME_UNKNOWN`, as in any repair.

The source also keeps the storage of the batch until then (`moving/retained_batch.rs`). A destination that was rolled back to before the end of the copy reports that it has not
installed the batch and never will. The source then installs the retained handoff itself, and the move fails. That covers J37 after a rollback.

| Option | Verdict |
|---|---|
| The command refuses a repair during a move | No. A move can start after the check, and a broken stream needs the repair |
| The destination asks for what it lacks | No. Calls would circle between the groups for a round trip, and lose their order |
| The source takes the service back at the repair | No. The destination may already run it |

**Test.** `repairs_of_healthy_streams_at_any_step_keep_the_service_in_one_group` in `ssc-execution` applies two repairs from each round of a move on, at different
times in the two groups. `source_keeps_the_service_if_a_rollback_of_the_destination_has_lost_its_copy` rolls the destination back by 1 to all blocks of the move.

**Cost.** The source writes the handoff and the writes after the last page twice, keeps at most 2 MiB of the latter, and frees its storage one round trip later. The destination keeps about 40 bytes
per installed batch for ever. There are three new stream messages and three new tables.

**Limit.** A rollback of the destination after the source has got its confirmation still loses the service, like any other data of the lost blocks.
