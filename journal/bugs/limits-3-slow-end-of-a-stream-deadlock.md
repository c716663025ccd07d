# limits-3: two groups that defer each other's calls run one call per second

**Found by** a model, as the tester "limits". No release had it.

**Symptom.** Two groups with small disks sent each other 600 calls of 200 kB. After 66 s, 3 had a response.

**Cause.** In the first version of [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check), blocked calls started only in the block that detected the
deadlock. A puller repeats a slice every 8 s, while the test delivered one in each block.

**Fix.** The detection is stored, and lasts until the next induction from that group, or 10 s.

**Test.** `groups_that_defer_the_calls_of_each_other_finish_them` in `ssc-execution`.

**Cost.** Ending the deadlock loses the replies that do not fit. In one run with disks of 600 MiB, all 1,200 calls ran within 28 s, and 255 got `Failed` with `has_committed`.
