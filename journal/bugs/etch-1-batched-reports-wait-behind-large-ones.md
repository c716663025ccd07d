# etch-1: A burst of small responses waits behind large reports (open)

**Found by** a model, as the tester "etch". It is the rest of [tang-2](tang-2-medium-reports-wait-behind-large-ones.md).

**Symptom.** At 20 Mbit/s beside responses of 500 KB, 26 to 193 of 200 simultaneous calls with responses of 12 KB ended as `Failed`, in four runs. Before the fix of tang-2, all 200 did.

**Cause,** by reading. A report takes all pending attempts up to 1 MiB, and its total size chooses the connections.

**No fix was built.** The largest attempt could choose the class and bound the report. A queue has one report in progress, so that would also lower the rate of a busy service on a fast link, which needs a measurement.

**Test.** The expected failure is `burst_of_small_responses_stays_below_the_largest_size_class`.
