# An idle balancer reports a large load ratio

**Found by** a model, in the log of an idle cluster.

**Symptom.** The balancer printed "balanced: the busiest group has 60.00 times the mean load".

**Cause.** The policy ignores differences that are small against a tenth of a core, but the message divided by the real mean, which was nearly 0.

**Fix.** If each group uses less than a tenth of a core, the message says that instead. The JSON event keeps `max_load_ratio`, and gains `is_idle`.

**Test.** `idle_cluster_is_reported_without_a_load_ratio`.

**Cost.** None.
