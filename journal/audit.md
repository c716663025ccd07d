# The black-box audit

Model-reviewed: a model that wrote none of the system listed the promises from the design and the docs, and wrote
`crates/ssc-audit` and `examples/audit-service`. It read the client's public interface, the node's options and its
partition switch, and none of `ssc-bench`, `ssc-sim` or the protocol code.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Client | TypeScript through the gateway; Rust | Rust, because the TypeScript client was not in the repository yet. A verification bug in `ssc-client` is therefore common to the audit and the benchmark |
| Evidence | Counters; a general linearizability search; a complete log in each service | The log. It gives the order of execution, so every rule takes about linear time and names the entries that break it. A counter cannot tell one loss plus one duplicate from a correct run |
| Unknown outcomes | Allow both results; resubmit until certified | Resubmit. Every request then has an outcome, so the logs must match the answers in both directions |
| Module versions | Several crates; patch one byte of the data segment | Patch. A continuation stores only changed memory, so an invocation that resumed on the wrong module would log the wrong version |
| Partitions | Network namespaces; relays; the node's switch | The switch. Namespaces need privileges, and a relay cannot tell which replica connected to it |
| Timing | Fixed schedule; advance on progress | Progress. A fault is held until each group that should serve has completed an update, so "other groups serve" needs no latency limit |
| Planted violations | A fixture; mutations of the run's own record | The run's record. A mutation that finds nothing to change fails, so a run without refusals, outages or upgrades cannot pass |

`CatchUp` compares with a height that was acknowledged one probe before the last. P7 promises only the newest certificate
that 2f peers report, and the very last one may still be in transit.
