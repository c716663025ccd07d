# access-1: one operator key keeps replicas drained

**Found by** a model, as the tester "access".

**Symptom.** While one of four operators repeated `SetDraining(true)`, replicas stayed drained whose own `ssc node drain` had been refused.

**Cause.** A replica that drained for any reason skipped the threshold, so that an operator could poll. That poll added a holder which no release removes.

**Fix.** The threshold is skipped only if that holder exists already. A cancellation and a refusal end the approvals.

**Test.** `operators_below_the_threshold_start_and_prolong_no_drain` compares all sequences of five commands with a model.

**Cost.** After a refusal, the operators must send their approvals again.
