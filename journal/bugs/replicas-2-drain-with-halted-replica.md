# replicas-2: a drain of a host with a halted replica failed, and left the others draining

**Found by** a model, as the tester "replicas".

**Symptom.** With one `diverged` replica on the host, `ssc node drain` and `--cancel` exited with 1. The replicas before it kept draining.

**Cause.** Each replica that answered counted as running, and the command stopped at the first error.

**Fix.** A replica in phase `diverged` or `disk_full` is skipped and reported as `halted`. Each step goes to all replicas, also after an
error, and a drain that cannot hold all of them releases them.

**Test.** `a_drain_and_its_cancellation_skip_a_halted_replica` in `ssc-cli` fails without the fix. No test covers the release after an error.

**Cost.** None.
