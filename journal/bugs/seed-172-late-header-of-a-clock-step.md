# seed-172: the simulator judges a header by the time of its arrival

**Found by** a model, in seed 172 of `df180989`.

**Symptom.** `BlockTime`: block 183 was earlier than block 182.

**Cause.** The checker was wrong. Block 182 followed a forward step, and 183 corrected it at 39.4 s, as the manual allows. But no replica reported the header of 182 before 48.0 s, when the period of that step had ended.

**Fix.** The exception covers the heights that a group has certified during the step, whenever a replica applies them. It no longer covers earlier blocks that are applied during the step.

**Test.** That seed. `undetected-clock-step` and `unchecked-block-time` are the planted faults of this check.
