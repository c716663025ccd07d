# services-6: a tagged enum loses a variant that a suspended invocation then writes

**Found by** a model, as the tester "services".

**Symptom.** Every iteration over a log failed with "unknown variant `Paid`".

**Cause.** The format of an opaque type is `Any`, and only stored values were decoded.

**Fix.** The tracer reads the variant names of an internally tagged enum from two errors of serde, and their removal is
refused during a suspension. serde decodes the rest from a private buffer, which no deserializer observes, and modules of
version 2 record nothing. So the deployed module also decodes the values and timers of each transaction of an earlier module,
which fails if one would be lost (`management/resumption_check.rs`).

**Test.** `suspended_invocation_refuses_only_an_upgrade_that_changes_what_it_may_write` and
`resumed_invocation_commits_only_what_the_deployed_module_reads`.

**Cost.** A transaction that resumes after an upgrade is decoded once more, at the expense of the block. If only that check
finds the change, the invocation fails after its await, and its remaining code does not run.

**Rejected.** Refusing every opaque type during a suspension would refuse unchanged types too.
